# A stall evicted the last copy of a `never` output that a rollback then needed

- **Found by:** A review (a model) of [an earlier fix](bug-rollback-input-deleted.md), which had left this case.
- **Symptom:** A worker was lost, and the rerun of a random task fitted on the other one only without an output of `rerun = "never"`.
  The stall evicted its last copy. The rerun wrote other bytes, and the rollback failed with `replica_count=0`.
- **Cause:** The eviction was preferred to a failure for space. But the job can also wait.
- **Fix:** While a rerun that can cause a rollback is open, no stall evicts the last copy of such an output, or of one that mirroring has
  made irreplaceable in its place. The job waits for more space with a note. After 30 leases it fails and is held, for 24 hours if it has
  no `hold_on_failure`, so that a resume on larger disks takes the output over.
- **What failed:** The first version waited without a timeout (simulator seeds 1700213664 and 1700218872 of `--hold`). In a local run it
  evicted the output although only the hint of the rerun exceeded the free space. Now a local run first starts the rerun with what is free.
- **Tests:** `RollbackInputTest`, `PinnedScenarioTest.JobThatKeepsRollbackInputsEnds`, `tests/faults/test_rollback_inputs.py`.
- **No complete fix is possible** for a rerun that really fits only without the output. Take two jobs that differ only in whether that
  rerun repeats its bytes. They look the same until it has run, and it can run only after the eviction. So a rule that finishes the first
  deletes what the second needs, and a rule that keeps the output finishes neither. A cluster keeps it, because a held job can be resumed
  and a deletion cannot be undone (`job_fails_for_unneeded_rollback_input`). A local run evicts it, because no worker can join and its
  failure deletes the output anyway (`local_run_evicts_rollback_input`).
- **Second fix:** A job that kept a mirrored output in place of a deleted `never` output still waited without a timeout, because a held
  job did not keep that output. A job that is held for this reason now keeps every irreplaceable input of a task that can rerun
  (`tests/faults/test_mirrored_rollback_inputs.py`).
- **Third fix:** A resume that [would delete the kept output](bug-resume-drops-held-rollback-input.md) is refused.
- **In the simulator,** the needless failure is 3 of 25,000 seeds of `--hold`, each with one worker: 1900104354, 1900110636 and 1900120644.
  The check of admission still reports them.
- **Rejected:** Evicting after the timeout. It finishes the first job, but trades a wait for a loss in the second.
- **Unchanged:** Without an open rerun, a job that fits may still give up a `never` output that all its consumers have read.
