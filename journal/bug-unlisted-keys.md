# Keys that the server did not list were replaced without a backup

**Found by:** A tester, which is a model. In a versioned MinIO bucket, a result changed from a file to a directory. Later jobs overwrote its files without
a backup, and kept the surplus ones. With `s3://BUCKET//run1`, a job stayed `collecting`, and the next submit looped.

**Cause:** Manifests, occupants and results are found only by listings. MinIO lists nothing below a delete marker, and both servers drop a doubled slash.

**Fix:** Whoever writes checks that it can list. A submit is refused if its manifest, or its probe in the store, is not listed. An export completes
an upload with `If-None-Match: *` unless it has seen the occupant, and lists each result before its receipt. A hidden key fails the job with its name and the remedy.

**Tests:** `test_export_fails_instead_of_replacing_a_key_that_is_not_listed` and `test_url_whose_keys_are_not_listed_is_refused`.

**Cost:** One listing per epoch and per store check. One per file result, and two per directory result.

**What failed:** Finding the hidden keys. MinIO omits them for the prefixes `a`, `a/` and `a/b`, and from the listing of versions. Only deleting every
version of the file would reveal them, and those are the user's. SeaweedFS fails the condition for a directory whose last key was deleted, so the
completion is repeated without it if the key has no object.

## Two other mistakes with keys

- A batch of deletions had a file name's control character in its XML, so the export never ended. Such a key now gets its own `DELETE`, and the listing of
  its uploads asks for escapes. Asking always would break blanks and plus signs in SeaweedFS, which confirms the parameter without escaping.
  Test: `test_keys_with_control_characters_are_removed`.
- A backup in S3 lost the metadata, and thereby links and executable bits. It now copies both, for one more request. Test: `BackupKeepsLinksAndExecutableBits`.

## Cost of an export, with the [second check of the epoch](bug-deleted-url-repeats-epoch.md)

500 tasks with one small result each, on two local workers. The times are from three alternating runs on 32 cores with a load average of 50,
so they show no difference beyond the noise.

| | Release 0.6.0 | With these fixes |
|---|--:|--:|
| Requests to MinIO | 5,661 | 6,669 |
| Requests of an unchanged resume | 25 | 28 |
| Time on MinIO, s | 3.14, 2.81, 2.12 | 3.05, 2.36, 2.31 |
| Time with `file://`, s | 1.32, 0.83, 0.91 | 0.85, 0.89, 1.14 |

**Regression:** A tester (a model) found that a directory result could not become a file in a versioned SeaweedFS bucket. There, HEAD answers for a
directory with the ETag `""` instead of none, so it counted as a hidden object. An empty ETag now means no object. The test is
`VersionedBucketTest.DirectoryBecomesAFile`.
