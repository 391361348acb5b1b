# A resume attached to a job that an incomplete submit had stopped, and failed

Found by a tester, which is a model.

**How it showed.** A client died during its upload, after a task had finished. More than 60 s later, `run --resume` exited
with 1.

**Cause.** The stopped job is live until its results are collected, so the resume attached to it. It accepts no further
upload.

**Fix.** The resume collects such a job, which ends or holds it, and then plans and submits a new one.

**Test.** `tests/integration/test_resume_after_stopped_submit.py`.

**Cost.** `submit --resume` waits for that collection.

**A lead that is no bug.** `run --resume` beside a job that `max_failed_tasks` has stopped submits a new job, which runs its `rerun = "never"` task
again, only if the first was submitted without `--results` and never collected. It then belongs to no directory, and `never` applies within one job.
After Ctrl-C or SIGKILL of `run`, the resume attached and the task ran once, with and without `hold_on_failure`.
