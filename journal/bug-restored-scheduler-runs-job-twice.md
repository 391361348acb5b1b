# After a restore of the scheduler, a resume ran a live job a second time

**Found by** a tester (a model). The backup had a running job, which ended before the restore. A resume then submitted a second job,
and both ran the same `never` task at once.

**Cause.** The job had released its claim at its end, and the check for live jobs without a claim skipped those that the manifest names.

**Fix.** Every live job of the directory that shares a result path refuses the submit. The message names `collect --overwrite`, which
continues it.

**Cost.** A submit lists the result paths of the directory's other live jobs.

**Test.** `test_results_directory_states.py::test_restored_scheduler_refuses_second_job_with_a_path_of_a_live_one`.
