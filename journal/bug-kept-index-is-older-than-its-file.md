# A kept index in S3 can be older than its BAM file (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** 2 to 7 of 24 indexes were older than their BAM files, by 1 ms where that was measured.

**Cause.** `UrlStore::read_versions` supplies `Last-Modified` instead of the recorded time, and the uploads complete concurrently.

**Open.** No fix was tried. Proposed rule: A kept result has the time that its receipt records.

**Test.** In `tests/known_bugs`: `storage/kept_s3_index_is_older_than_bam.py`.
