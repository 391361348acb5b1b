# A job that fits waits for ever after another job has held space

- **Found by:** `faults --hold --minimal-disks --seed 3490`, one of 2,500 new seeds.
- **Cause:** Another job's outputs blocked the first task of a job that had a task without a hint. Such a job's estimates may be wrong, so the stall's search started its
  later tasks without admission. Some had `rerun = "never"`, and their outputs stayed on both disks. When the other job had ended, the first task no longer fit.
- **Fix:** While another job holds space, a job with such tasks and without a store keeps its order, as a job with hints already did.
- **Test:** `StalledOrderTest.JobWithoutHintsStartsNoNeverTaskAheadWhileAnotherJobHoldsSpace`.

**This is not the cause of `simulated_never_output_blocks_job_that_fits`.** In that seed and in 3841 of `--minimal-disks`, admission itself accepts the `never` task
that overtakes, shortly after a worker has lost its disk. The likely reason is that the pool still counts the lost disk beside its replacement. That is an inference
from the times of the faults. A fix would admit such a task only if the earlier ones fit after the loss of any disk, which was not built.
