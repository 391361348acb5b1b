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

**Third fix:** That tester found three more gaps, which 0.4.0 has too.

- The lost disk was compared with those of all workers, also of one that has too few CPUs for the task. Both steps now also compare it
  with only the workers that can run a waiting job's first task (`LargeDiskWithTooFewCpusDoesNotEndTheWaitForACrashedWorker`).
- A submit was refused if its `[files]` fitted only the lost disk. It is now accepted while a worker with such a disk is lost or absent
  (`SubmitCountsTheDiskOfACrashedWorkerForTheAbsenceTimeout`). If the worker stays away, the job fails later instead.
- During the wait, a stall ignored a `disk` hint that exceeds every live disk. So a `rerun = "never"` task could start on a worker that is
  too small, and its command ran twice. It now waits (`NeverTaskDoesNotStartBelowItsHintWhileTheLargestDiskIsLost`), for up to ten minutes
  also if its hint is too high.

**Open:** Two cases have a script in `tests/known_bugs`. Both fail the job with a clear message. No fix was tried.

| Script | Cause | What a fix needs |
|---|---|---|
| `scheduler_restart_ends_wait_for_disk` | `lost_disk_timeouts_us` is only in memory | The time of each loss in the journal. Without it, every restart would wait ten minutes for workers that were lost long ago |
| `crash_of_equal_disk_fails_job` | The wait compares only the largest disks, and the job needs their sum | A wait in `resolve_shortage` for the sum. It would delay the failure of every oversized job after any crash |

**Since then.** The rule for [stalls per job](stalls-per-job.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
