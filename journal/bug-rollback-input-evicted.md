# A stall evicted the last copy of a `never` output that a rollback then needed

- **Found by:** A review (a model) of [an earlier fix](bug-rollback-input-deleted.md), which had left this case.
- **Symptom:** A worker was lost, and the rerun of a random task fitted on the other one only without an output of `rerun = "never"`.
  The stall evicted its last copy. The rerun wrote other bytes, and the rollback failed with `replica_count=0`.
- **Cause:** The eviction was preferred to a failure for space. But the job can also wait.
- **Fix:** While a rerun that can cause a rollback is open, no stall evicts the last copy of such an output, or of one that mirroring has
  made irreplaceable in its place. The job waits for more space with a note, and does not fail for it.
- **Tests:** `RollbackInputTest`.
- **Cost:** Two promises conflict here, and only the rerun itself can show which applies. If it would repeat its bytes, the job fits and
  used to finish; now it waits until a worker joins or a disk grows. A wait can be ended, and a deletion cannot be undone. No worker can
  join a local run, so there the copy is still evicted, as the alternative is a certain failure.
- **Unchanged:** Without an open rerun, a job that fits may still give up a `never` output that all its consumers have read.
