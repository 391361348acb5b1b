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

**Open:** A second tester, also a model, found three gaps, which 0.4.0 has too. Their scripts are in `tests/known_bugs/space`.

- `wait_for_lost_disk_risks_never_output`: the wait only keeps the job from failing, so the job still gives up the second copy of a
  `rerun = "never"` output.
- `unusable_large_disk_ends_wait`: `get_stall_rules` compares the lost disk with those of all workers, also of one that has too few CPUs
  for the task. No fix was tried.
- `crash_of_large_worker_refuses_submit`: `check_upload_size` counts only live workers. No fix was tried.
