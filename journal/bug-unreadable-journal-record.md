# One results URL made the journal unreadable

- **Found by:** A tester (a model): `non_utf8_results_url_breaks_journal`.
- **Symptom:** After a job with `--results file:///PATH`, where the path is not UTF-8, `handoff jobs` failed. Once that job
  had ended, the scheduler could not start again, so every job of the cluster was lost.
- **Cause:** Protocol Buffers writes a `string` field with any bytes, but parses only UTF-8. Each producer of such a field
  had to call `replace_invalid_utf8`, and the two URLs in `JobStatus` had been missed.
- **Fix:** No message in `src/protocol` has a `string` field. `bytes` has the same encoding, so a journal of 0.6.0 with such
  a record opens. Text becomes UTF-8 where it is printed as JSON or as a Prometheus label. The dashboard now uses the JSON
  printer of the commands, because the library's encodes `bytes` in Base64.
- **Rejected:** Refusing such a URL, or changing only its two fields, leaves about a hundred fields with the same risk. Replacing
  invalid bytes before each write opens no existing journal, and changes a URL that the cleanup needs.
- **Tests:** `JournalSchemaTest.NoMessageHasFieldOfTypeString`, `JournalRestoreTest.ResultsUrlNeedNotBeUtf8`.
- **Cost:** None measured. Parsing no longer validates text.
