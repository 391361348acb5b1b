# On full disks, the fault of one worker destroys a `never` output (open)

- **Found by:** The simulator, in 2 of 25,000 seeds of `--hold --minimal-disks`. A model examined them.
- **Seed 1900314484** (`simulated_rollback_input_has_one_copy`): All consumers of a `never` output have finished, so its second copy is
  evicted for space. The other holder then loses its disk. A rerun writes other bytes and rolls back those consumers, which fail for the
  missing input. The eviction precedes the loss, so no rerun was open that would have reserved the output.
- **Seed 1900302230** (`simulated_resume_risks_never_output`): A resumed job deadlocks on two minimal disks, and `risk_never_outputs` lets
  it evict the second copy of an adopted `never` output. The remaining copy has been corrupt since before the takeover, which shows only
  at the next read. The checker expects two copies on such disks. Why this job lacks the space for them was not determined.
- **Effect:** The consumers fail with an error that names the output. No result is wrong.
- **Not tried:** Verifying the remaining copy before such an eviction, which covers only the second seed. Keeping both copies would make
  jobs wait that finish today.
