# `submit` exited with 0 although no worker had the files

Found by a tester, which is a model.

**How it showed.** The job failed during its upload, or `submit --resume` attached to a job whose submitter had been killed.

**Cause.** The uploader took the job's end for success, and an attach did not wait at all.

**Fix.** The job's status has `unsaved_file_count` and `upload_error`, and `submit` waits until both are empty. The count alone
was not enough: a hold closes every upload, and so does a file that a client reports as unavailable.

**Test.** `tests/integration/test_incomplete_submit.py`.

**Cost.** `submit` exits with 1 if `max_failed_tasks` ends the job before the upload does.
