# A GPU pool keeps a worker for a job without GPU tasks (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** With half of all pairs of pools, the one with GPUs had an allocation for most of a job without GPU tasks.

**Cause.** A job with stored bytes needs one holder. `DemandMeter::add_other_worker` counts another pool's worker as one only if that pool's name, a
hash, sorts first.

**Open.** No fix was tried. Proposed rule: The order of `preferred_shapes` decides which pool provides the holder.

**Test.** In `tests/known_bugs`: `pools/gpu_pool_starts_worker_for_cpu_job.py`.
