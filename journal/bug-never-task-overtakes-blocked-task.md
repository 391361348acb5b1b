# A job that fits waits for ever after another job has held space

- **Found by:** `faults --hold --minimal-disks --seed 3490`, one of 2,500 new seeds.
- **Cause:** Another job's outputs blocked the first task of a job that had a task without a hint. Such a job's estimates may be wrong, so the stall's search started its
  later tasks without admission. Some had `rerun = "never"`, and their outputs stayed on both disks. When the other job had ended, the first task no longer fit.
- **Fix:** While another job holds space, a job with such tasks and without a store keeps its order, as a job with hints already did.
- **Test:** `StalledOrderTest.JobWithoutHintsStartsNoNeverTaskAheadWhileAnotherJobHoldsSpace`.

**A second cause** showed in seeds 3841, 83000597 and 83000701 of `--minimal-disks`. After a worker had returned with an empty disk, the pool counted its disk twice
until the old identity was declared lost. Admission then let a `never` task overtake, and the two real disks could not hold its outputs beside the first task.
The pool now counts one disk per address. Test: `StalledOrderTest.DiskOfAReplacedWorkerAdmitsNoNeverTask`.

**`simulated_never_output_blocks_job_that_fits` still fails.** Admission accepts its `never` task 0.1 s after a worker's power loss, probably while the scheduler still counts on that disk.
A fix would admit such a task only if the earlier ones fit after the loss of any disk, which was not built.
