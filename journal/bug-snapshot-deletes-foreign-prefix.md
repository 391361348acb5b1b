# After a restart from a snapshot, a job deleted an unrelated S3 prefix

- **Found by:** A tester (a model): `snapshot_makes_job_delete_foreign_prefix`.
- **Symptom:** A job at `s3://BUCKET/run` that had taken over a held one deleted the user's `run#2/` at its end.
- **Cause:** The end of the held job adds the entry `URL#EPOCH`, which only aborts uploads. A snapshot lists all entries
  before the takeover's record, which then moved that entry to the new job as a prefix of its store.
- **Fix:** A takeover inherits only prefixes in a store. An entry that 0.6.0 has already written without its epoch gets it
  back from its name. The simulator now compares the live journaled state with what the journal and a new snapshot each
  restore, at one turn in 64. That found one more difference, which is fixed too: the upload tasks of an ended job were
  `pending` after a restart.
- **Not covered:** The comparison omits derived state, such as reservations. `restart_discards_output_within_reservation`
  and `restart_drops_receipt_of_never_task` are of that kind.
- **Tests:** `JournalRestoreTest.TakeoverInSnapshotLeavesCleanupOfResultsUrlToHeldJob`,
  `JournalRestoreTest.RepairsCleanupOfResultsUrlThatLacksItsEpoch`, and the planted bug `snapshot_moves_results_cleanup`.
- **Cost:** None in the product. 200 seeds with `--exports --hold` took 14.7 CPU seconds against 14.1, in one run each.
