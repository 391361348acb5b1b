# After `disks_full`, a whole job kept one copy (K1)

- **Found by:** The simulator (seeds 24013882, 700008339, 700011239 and 700006014), and a tester (a model) on real
  processes.
- **Symptom:** A `never` output of 1 kB had one copy beside 26 MB of free space, and one lost worker failed the job.
- **Cause:** `is_short_of_space` lowered the required copy count of every object.
- **Fix:** The count stays two. The flag only lets the last resort of a stall evict the copies that block a task, and
  they are restored. Copies that protect `never` outputs go only if a waiting job fits one disk or all workers share a
  machine; otherwise the job waits with a note.
- **Tests:** `PinnedScenarioTest`, `test_small_output_keeps_two_copies_after_the_disks_were_full`,
  `JobWaitsForAThirdMachineInsteadOfKeepingOneCopy`.
- **Cost:** A job that needs more than one disk may now wait where it finished: about 9 of 2,000 seeds with `--hold
  --minimal-disks`. On full disks, a copy may be evicted and restored once per task. I first took those waits for a bad
  estimate; the cause is that `--hold` reorders the tasks after the disks are sized, so these jobs exceed the promise.
