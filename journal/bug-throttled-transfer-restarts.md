# A throttled import or export restarts without end (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** nginx with `limit_conn 2` served 370 MiB of an 80 MiB file without a success. An export that could take 30 s restarted 16 times in 400 s.

**Cause.** `download_in_ranges` keeps 8 requests in flight and `S3Export` 64, despite throttling. One that is refused for 5 s fails the whole
transfer, although the others advance, and all progress is discarded.

**Open.** No fix was tried. Proposed rule: A transfer fails only if none of its requests advances, and throttling lowers its concurrency.

**Tests.** In `tests/known_bugs`: `storage/connection_limit_restarts_import_forever.py`, `storage/request_rate_limit_restarts_export_forever.py`.
