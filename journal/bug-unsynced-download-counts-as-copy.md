# A download that a power loss had damaged counted as a second copy

- **Found by:** A tester (a model), on ext4 with delayed syncs.
- **Symptom:** A `rerun = "never"` task finished with one intact copy, and the loss of that one failed its consumer.
- **Cause:** A download got its final name before its sync. After a power loss the worker reported it as durable, and verified it only in the background.
- **Fix:** A durable download has an empty `.unsynced` marker from before its rename until its sync. A start verifies the marked files before it reports them.
- **Tests:** `StoreTest.RestartVerifiesADownloadThatWasNotSynced`, `StoreTest.SyncedOrDeletedDownloadLeavesNoMarker`.
- **Cost:** One create and one unlink per durable download, and no further sync. It relies on the file system committing a create before a later rename in the
  same directory, as journaling file systems do. Otherwise the background verification still finds the damage.

| Option that was not built | Why not |
|---|---|
| The scheduler deletes every download whose sync it has not heard of, as for early copies | That may be the last intact copy of a `never` output |
| Sync before the rename | It would serialize the downloads, and bypass the log that syncs small replicas together |
| Verify every replica before the handshake | A worker with terabytes would be away for an hour |
