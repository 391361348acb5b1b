# A task of another job keeps a job from mirroring

- **Found by:** A tester (a model).
- **Symptom:** `rerun = "never"` outputs that stay for reruns fill two workers, which idle without a note until an unrelated task on a
  third ends. Nothing is lost.
- **Cause:** Only a stall starts mirroring, and a stall needs an idle cluster. Admission lets a job exceed the pool only while no other
  job holds a byte, and books released outputs for as long as they are stored.
- **Status:** Open. The script is `space/unrelated_task_blocks_mirroring`.
- **What failed:** The first attempt had a job mirror once it had waited five leases for space, if its peak exceeded the pool. That changed
  nothing, because admission still booked the released outputs. The second also deleted those. The script then held, but admission
  refuses a task before the disks are full, so jobs mirrored while their next task fit. The simulator reported that as a violation of
  promise 3 in 11 of 4,000 seeds with minimal disks, and in pinned scenarios. It traded a wait for redundancy, and was undone.
- **What is left to try:** Admit the job's first open task past the pool while the other jobs keep the space that they have booked, and
  mirror only once a search on the idle workers has failed.

**Since then.** The rule for [stalls per job](stalls-per-job.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
