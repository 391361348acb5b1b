# An empty result cannot be exported to a bucket with Object Lock (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The job stayed `collecting` behind a proxy that applies Amazon's rule that each upload there needs a checksum header. Amazon S3 itself
was not tested.

**Cause.** `S3Client::attempt_request` sets `Content-MD5` only if the body has bytes.

**Open.** No fix was tried. Proposed rule: Every `PUT` has that header.

**Test.** In `tests/known_bugs`: `storage/empty_result_hangs_with_object_lock.py`.
