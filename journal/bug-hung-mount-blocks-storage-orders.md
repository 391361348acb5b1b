# A hung `file://` mount blocks jobs and their cleanup (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The job stayed `collecting`, or a consumer `ready`, beside healthy workers. A cancel left the replicas and the store's prefix. A mount
that returns an error is bypassed within seconds.

**Cause.** Storage orders and stored downloads have neither a timeout nor a progress report. A blocked one keeps its pins and one of the 16 threads of
`OrderHost`, and `Worker::is_cleanup_complete` and `may_have_writer` wait for it.

**Open.** No fix was tried. Proposed rule: An order without progress counts as an outage of that location on that worker. Its thread is abandoned, and
holds no pin and no slot of another location.

**Tests.** In `tests/known_bugs`: `storage/hung_results_mount_blocks_other_jobs.py`, `storage/blocked_storage_order_hangs_job.py`,
`storage/blocked_stored_download_hangs_job.py`, `storage/blocked_storage_order_prevents_cleanup.py`.
