# A resume attached to a job that an incomplete submit had stopped, and failed

Found by a tester, which is a model.

**How it showed.** A client died during its upload, after a task had finished. More than 60 s later, `run --resume` exited
with 1.

**Cause.** The stopped job is live until its results are collected, so the resume attached to it. It accepts no further
upload.

**Fix.** The resume collects such a job, which ends or holds it, and then plans and submits a new one.

**Test.** `tests/integration/test_resume_after_stopped_submit.py`.

**Cost.** `submit --resume` waits for that collection.
