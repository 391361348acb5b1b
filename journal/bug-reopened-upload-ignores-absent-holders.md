# A reopened upload did not wait for its holders

**Found by** two testers, which are models (`reopened_upload_ends_job_during_reboot`, `changed_upload_fails_job_while_holders_are_absent`,
`edited_upload_fails_job_while_holders_restart`, `detached_client_stops_job_while_holders_restart`).

**Symptom.** The holders of a `[files]` upload restarted while a client was attached. If the source had been edited, its readers failed at once. If the client
ended, the whole job failed 60 s later as "not uploaded". The returning holders then deleted the upload and the job's `rerun = "never"` outputs. Without a
client, the job waited and finished.

**Cause.** To have the client push a lost file again, `reopen_lost_upload` made it look like a first upload. The failures of a first upload are final, and
know nothing of absent workers.

**Fix.** The upload's row counts its reopenings in `loss_count`, which is journaled. If the client reports such a file as unavailable or falls silent, the file
is a lost object again and gets the ordinary wait for a holder. After that wait only its readers fail. Not reopening while a holder is absent would
have been simpler, but would idle a job for 10 minutes beside a client that has the file.

**Tests.** `ReopenedUploadTest` in `tests/unit/scheduler/uploads_test.cc`.

**Cost.** If every copy is really lost and the client cannot help, the readers fail after the wait for a holder instead of at once, or 60 s after the client's
last request. An upload that 0.6.0 has reopened before the upgrade still counts as a first one.
