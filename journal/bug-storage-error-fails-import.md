# A brief storage error fails a job's imports (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Each import used its three attempts within milliseconds, and the job failed.

**Cause.** `CredentialSource::get_credentials` caches a failure for 1 s as `kPermissionDenied`, and `convert_s3_error` maps a 404 without `NoSuchKey`
to `kNotFound`. Imports have no retry delay.

**Open.** No fix was tried. Proposed rule: Only the server's explicit S3 error is a refusal or an absence. Every other error is an outage.

**Tests.** In `tests/known_bugs`: `storage/one_credentials_failure_fails_imports.py`, `storage/gateway_404_fails_job.py`.
