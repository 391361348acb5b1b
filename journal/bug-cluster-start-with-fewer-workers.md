# `cluster start` with fewer workers failed unfinished jobs

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** Their `rerun = "never"` outputs lay intact in the directories of the workers that were not started.

**Cause.** The launcher started only the requested workers, and the scheduler took the others for lost.

**Fix.** The start is refused while an omitted worker has files of a job, and the message names the count.

**Test.** `test_command_failures.py::test_start_with_fewer_workers_is_refused_while_they_have_files`. The first fix stopped at a missing
directory, as another tester (a model) showed: `test_start_with_fewer_workers_is_refused_after_a_missing_directory`.

**Cost.** To shrink a cluster with unfinished jobs, start it whole and drain workers.
