# A stall evicted the last copy of a `never` output that a rollback then needed

- **Found by:** A review (a model) of [an earlier fix](bug-rollback-input-deleted.md), which had left this case.
- **Symptom:** A worker was lost, and the rerun of a random task fitted on the other one only without an output of `rerun = "never"`.
  The stall evicted its last copy. The rerun wrote other bytes, and the rollback failed with `replica_count=0`.
- **Cause:** The eviction was preferred to a failure for space. But the job can also wait.
- **Fix:** While a rerun that can cause a rollback is open, no stall evicts the last copy of such an output, or of one that mirroring has
  made irreplaceable in its place. The job waits for more space with a note.
  In a local run, the first version evicted the output although only the hint of the rerun exceeded the free space. Now a local run first
  starts the rerun with what is free.
- **Tests:** `RollbackInputTest`, `tests/faults/test_rollback_inputs.py`, `tests/faults/test_mirrored_rollback_inputs.py`.
- **No complete fix is possible** for a rerun that really fits only without the output. Take two jobs that differ only in whether that
  rerun repeats its bytes. They look the same until it has run, and it can run only after the eviction. So a rule that finishes the first
  deletes what the second needs, and a rule that keeps the output finishes neither. A cluster keeps it, because a worker can join
  and a deletion cannot be undone (`job_waits_for_unneeded_rollback_input`). A local run evicts it, because no worker can join and its
  failure deletes the output anyway (`local_run_evicts_rollback_input`).
- **Cost:** The wait has no timeout, and other jobs may wait for the space that the job keeps. The simulator adds no larger worker, so it
  reports such a job as one that does not end (seeds 1700213664 and 1700218872 of `--hold`, which are no longer pinned).
- **Tried and undone:** After 30 leases the job failed and was held, so that a resume on larger disks could take the output over. A tester
  (a model) showed that this lost the output in three ways, because a hold protects less than an open rerun does:
  - If the results that derive from the output were delivered, the resume skipped their tasks and did not take the output over.
    Refusing such a resume removed only this case, and was undone with the hold.
  - Another job that waited for space evicted the output of the held job.
  - A resume before the disk was larger took nothing over, and ran the `never` task again.

  In each case the waiting job finishes with one run of that task once a larger worker joins. The hold also failed 3 of 25,000 seeds of
  `--hold` whose jobs fit.
- **Rejected:** Evicting after the timeout. It finishes the first job, but trades a wait for a loss in the second.
- **Unchanged:** Without an open rerun, a job that fits may still give up a `never` output that all its consumers have read.

**Since then.** [Protected objects](protected-objects.md) are never evicted, so a local run fails for space instead. A store ends the wait.
