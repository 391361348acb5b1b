# Incomplete uploads and noncurrent versions stay in a bucket (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The parts of interrupted exports, and every stored intermediate of a versioned bucket, outlived their job.

**Cause.** `JobSession::stop_cluster` does not call `abort_unfinished_exports`. `S3Storage::remove_keys` deletes without a version id.

**Open.** No fix was tried. Proposed rule: The client that stops a temporary cluster does its whole cleanup, and the store deletes each version of its
keys.

**Tests.** In `tests/known_bugs`: `storage/interrupted_local_run_leaves_uploads.py`, `storage/versioned_bucket_keeps_stored_copies.py`.
