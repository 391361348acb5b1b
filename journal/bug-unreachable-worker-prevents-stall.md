# An unreachable worker prevented the steps that free disk space

- **Found by:** A tester (a model).
- **Symptom:** A result on a worker that the client could not reach was never delivered, if the only peer had space for it only without
  the second copy of an input file. And a job that fit the healthy worker only by giving up copies waited out each exclusion of an
  unreachable one, up to 384 leases.
- **Cause:** `handle_failed_download` evicted nothing beyond `kKeptLastCopy`, and no stall follows while the job has a collector.
  `get_stall_rules` counted the cluster as unstable during every long exclusion.
- **Fix:** After 3 leases in which only a delivery could advance it, the job takes the step `disks_full`, if that frees enough and a probe
  shows that a peer reaches the holder. No last copy of an irreplaceable object and no copy of another job is evicted. A long exclusion
  counts like an absence: jobs give up copies after one absence timeout, and none fails.
- **Tests:** `ClosedPortTest.SecondCopyOfAnInputFileYieldsToAResult` and `JobThatFitsDoesNotWaitOutALongExclusion`.
- **Cost:** The input file has one copy until the result is delivered. The job that fits still waits for up to 10 minutes.
