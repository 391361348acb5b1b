# A directory marker in an S3 result fails every resume (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Each resume kept the result, and its reader failed after `--missing-input-timeout`.

**Cause.** `list_versions` drops such keys from the version, while `download_entries` creates their directories, which changes the checksum.

**Open.** No fix was tried. Proposed rule: The version covers exactly the entries that a download creates.

**Test.** In `tests/known_bugs`: `storage/directory_marker_fails_every_resume.py`.
