# A brief crash of the worker with the largest disk failed a job that needs that disk

**Found by:** A tester, which is a model. The worker was killed or paused for two leases, and returned with all its files. By then the
rerun had been tried on a small worker, and the job had failed with "it does not fit on a worker's disk". 0.4.0 did the same.

**Cause:** Only a worker that leaves on a signal is absent. After a crash, the remaining disks decided at once.

**Fix:** For one absence timeout, the lost worker's `--disk-limit` counts in the two places that fail work for space.

**Test:** `LargeDiskTest.JobContinuesWhenTheCrashedWorkerReturns`, and `JobFailsIfTheCrashedWorkerNeverReturns` for the bound.

**Rejected:** Making such a worker absent would also hold back the consumers of `rerun = "never"` outputs and the steps that resolve a
stall, for ten minutes after an ordinary crash.

**Cost:** A job that fits nowhere fails up to ten minutes later if the largest disk has just been lost. The wait is not journaled, so a
scheduler restart ends it. A job that needs the sum of equal disks is not covered.

**Second fix:** A second tester, also a model, found that the waiting job still gave up the second copy of a `rerun = "never"` output,
as in 0.4.0, so one further loss destroyed the output. `resolve_shortage` now withholds that one step during the wait, which can delay a
job that needs it by ten minutes. The test is `SmallPeerTest.JobKeepsBothCopiesOfANeverOutputWhileTheLargestDiskIsLost`.

**Open:** That tester found three more gaps, which 0.4.0 has too. No fix was tried. The scripts are in `tests/known_bugs/space`.

- `unusable_large_disk_ends_wait`: the lost disk is compared with those of all workers, also of one that has too few CPUs for the task.
  The second fix uses the same comparison.
- `crash_of_large_worker_refuses_submit`: `check_upload_size` counts only live workers.
- Without a script: during the wait, `get_min_attempt_bytes` ignores a `disk` hint that exceeds every live disk. So a `rerun = "never"`
  task can start on a worker that is too small, and its command runs twice.
