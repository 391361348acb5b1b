# A client ran out of descriptors on 160 workers

Found by two testers, which are models.

**How it showed.** With `ulimit -n 1024`, `run` failed with "Too many open files" and cancelled its job.

**Cause.** Each of 8 upload and 4 download threads kept up to 512 idle connections, and closed surplus ones only on a timer.
Only the scheduler and the worker raised their soft limit.

**Fix.** A client raises its soft limit. Each thread keeps at most 1/128 of the limit as idle connections, and closes the
surplus before each push or batch of downloads.

**Test.** `test_uploads_to_many_workers_stay_within_the_descriptor_limit`, once with a low soft limit and once with a low
hard limit.

**Cost.** More handshakes where a cluster has more workers than 1/128 of the hard limit.
