# A rerun destroyed the result of an earlier job without a backup

**Found by:** A tester, which is a model: `takeover_replaces_result_without_backup`.

**Symptom:** After the resume of a held job, an intact result had other bytes, and `.handoff/replaced` lacked the earlier ones.

**Cause:** The takeover delivered the same bytes again, which needs no backup and made the file the new job's own. A rerun then discarded it as
an obsolete delivery of that job. A worker loss after any identical delivery did the same.

**Fix:** A collector discards only a delivery whose bytes it has brought to that path itself. Exports had the same mistake, which was
found by reading them: a receipt now marks a result that has replaced the same bytes, and a later export backs that up.

**Test:** `test_takeover_keeps_a_backup_of_a_result_that_it_has_delivered_again` and
`ExportTest.KeepsTheBytesThatItHasOnlyRepeatedWhenARerunReplacesThem`. `KeepsWhatItReplacesUnlessNothingIsLost` expected the loss.

**Rejected:** Comparing with the previous line of the manifest misses an unrecorded file that has the same bytes. Never discarding would fill
the directory with the attempts of each rollback.

**Cost:** 8 bytes of memory per result. After a restart of the collector, a rerun leaves a backup of the job's own earlier delivery.

**In S3,** the bytes were still lost if the identical export was aborted between its upload and its receipt. So its marker names such an upload before
the completion, for one more request in an export that repeats bytes. `EarlierJobsBytesGetABackupAlthoughTheNextJobHasRepeatedThem` interrupts it at each step.
