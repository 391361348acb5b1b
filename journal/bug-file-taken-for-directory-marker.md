# A file named `.handoff-empty-directory` vanished from an import

- **Found by:** A developer (a model), in the code. A copy of an S3 result that another tool has made contains such files.
- **Symptom:** An import of a directory silently lacked an empty file with that name, also from a `file://` URL. In S3, `--verify` took such a result for modified.
- **Cause:** Every empty entry with that name counted as the marker of an empty directory.
- **Fix:** Only S3 has markers. An export gives a real entry with that name the metadata `handoff-not-marker`, and a backup keeps it. What 0.6.0 exported lacks it.
- **Rejected:** Counting only the sole key of a directory as a marker stays ambiguous, and turns the marker into a file once a user adds another.
- **Tests:** `test_file_with_the_name_of_the_empty_directory_marker_stays_a_file`.
- **Cost:** One HEAD request per empty directory that is read from S3 (not timed).
