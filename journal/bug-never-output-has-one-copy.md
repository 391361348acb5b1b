# On full disks, the fault of one worker destroys a `never` output

- **Found by:** The simulator, in 2 of 25,000 seeds of `--hold --minimal-disks`. A model examined them.
- **Seed 1900314484** (`simulated_rollback_input_has_one_copy`): All consumers of a `never` output have finished, so its second copy is
  evicted for space. The other holder then loses its disk. A rerun writes other bytes and rolls back those consumers, which fail for the
  missing input. The eviction precedes the loss, so no rerun was open that would have reserved the output.
- **Seed 1900302230** (`simulated_resume_risks_never_output`): A resumed job deadlocks on two minimal disks, and `risk_never_outputs` lets
  it evict the second copy of an adopted `never` output. The remaining copy has been corrupt since before the takeover, which shows only
  at the next read. The checker expects two copies on such disks. Why this job lacks the space for them was not determined.
- **The step that loses the protection in seed 1900314484:** The job mirrors, and gives up a copy of the `never` output while the other
  input of its consumers has two copies. 12 ms later it evicts the second copy of that input, before `risk_never_outputs`.
  `preserves_never_output` examines only the ancestors of an object, not the other inputs of the tasks that its rerun would roll back.
- **Seed 2032040492 has the same message and another cause,** and its history is correct. A power loss of the scheduler at 21 ms loses
  the unsynced records of both workers, and one of them reconnects only after 10 s. The `never` tasks run while the cluster has one worker,
  whose disk is then emptied. `may_be_unrecoverable` counts the workers that have started, not those that the scheduler has accepted.
  The check is unchanged (`simulated_late_worker_counts_as_holder`).
- **Effect:** The consumers fail with an error that names the output. No result is wrong.
- **Not tried:** Verifying the remaining copy before such an eviction, which covers only the second seed. Keeping both copies would make
  jobs wait that finish today.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
