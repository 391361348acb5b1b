# A brief read error deleted intact replicas

- **Found by:** A tester (a model), with a disk whose reads failed for 3 s.
- **Symptom:** Two workers on shared storage deleted both copies of a `rerun = "never"` output, and the job failed.
- **Cause:** `ReplicaStore::is_corrupt` took any failed open or read for damage. A restart did the same after a failed sync or `stat`.
- **Fix:** Only other bytes or a missing file prove damage. After any other error the worker reports a durable replica as lost, so that it counts for nothing and is
  copied or recomputed, but the store quarantines its file. The worker reads it again, and repeats its handshake once it verifies. The scheduler waits one absence
  timeout for an irreplaceable one.
- **Second find:** A tester (a model) showed that a scheduler restart ended that wait. The worker now repeats its report in each session.
  Another showed that a drain deleted such a file, and that one which was unreadable at the worker's start was never reported. A drain now waits for it, and the first session reports it.
  Their tests are `LastCopyTest.DrainWaitsForAnUnreadableLastCopy` and `test_worker_reports_a_replica_that_it_cannot_open_at_its_start`.
- **Tests:** `test_only_copy_of_a_never_output_outlasts_read_errors`, `StoreTest.UnreadableReplicaOutlastsItsDeleteUntilItIsVerified`, `LastCopyTest.UnreadableReplicaIsAwaited`.
- **Cost:** A file with a bad sector stays until its job ends or a download replaces it, outside `--disk-limit`, and is read again for at most a tenth of the time or once a minute.
  Its consumers fail after 10 minutes instead of 20 s.

| Option that was not built | Why not |
|---|---|
| Retry the read before reporting anything | The copy would count as protection meanwhile, and a bad sector would delay a recomputation |
| Rename the file out of the way | That needs the disk that has just failed |
