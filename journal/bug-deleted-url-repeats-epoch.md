# After a results URL was deleted, the old job overwrote the next job's result

**Found by:** A tester, which is a model. A running job's results were deleted, and the corrected job ran at that URL on another cluster. The old job
replaced a newer result without a backup, and the new `run` exited with 0.

**Cause:** The epochs start again after a deletion, and a writer compared only their numbers. Both jobs had epoch 2, and each took the other's records
for its own.

**Fix:** A writer is identified by its job's token, which manifests, intents and receipts already had. An export requires that the manifest of its epoch
names its job. Only a record of the same job supersedes it or spares a backup, and a client replays only the last job's receipts. A deletion of
the keys aborts no upload, so an S3 export checks its epoch again before it publishes. In a file system, its staging directory is gone.

**Tests:** `test_job_from_before_a_deletion_of_the_url_fails_without_writing`, `JobFromBeforeADeletionNeitherWritesNorFences`, and
`ExportThatIsPausedDuringADeletionNeverReplacesTheNextJobsResult`, which deletes the location before each step in turn.

**Cost:** One listing per export in S3. Each worker reads the first lines of the manifest once per job, and again only if the listing shows another version.

**Rejected:** Reading the manifest in every export, which is one more request. Putting the token into the manifest's name, which release 0.6.0 and
its running jobs could not find.
