# A drain deleted the only intact copy

- **Found by:** A tester (a model).
- **Symptom:** One of two copies of a `never` output was damaged on disk. The drain of the other holder ended with exit
  code 0, and the job failed.
- **Cause:** The drain trusted the peer's listed replica.
- **Fix:** Before a drain leaves one copy of an irreplaceable object, the peer rehashes it. `SyncReplica` does that for
  a durable replica, and has an answer. A damaged copy is replaced from the draining worker.
- **Tests:** `test_drain_replaces_the_damaged_copy_of_the_only_peer`.
- **Cost:** Such a drain reads those objects once more.
