# Tasks that could not help kept a collector from giving up

- **Found by:** A tester (a model). Release 0.4.0 has no timeout at all.
- **Symptom:** A collector that reached no holder retried without end if (1) a task of its job fitted no worker, (2) only the unreachable
  holder could rerun the result's producer, or (3) some worker was full while any task ran anywhere.
- **Cause:** (1) `awaits_only_deliveries` expected every open task to run unless it waited for space. (2) While the holder was excluded,
  only its irreplaceable results continued the failure streak. (3) `may_gain_space_for_client` paired any full worker with any attempt.
- **Fix:** (1) The timeout runs while the first open task fits no worker, unless an upload is open, as the client's exit would then stop the
  job. (2) The excluded worker that computed a lost result then counts as its holder. (3) A full worker counts only if it has an attempt, or
  replicas of a job with open tasks. Uploads share that test. Giving up changes no state of the job.
- **Tests:** `CollectorTimeoutTest`, `test_collector_gives_up_if_only_the_excluded_holder_can_recompute_the_result`.
- **Cost:** Such a `run` exits after 30 leases, although a worker that joins later might have helped. `collect` continues it.
- **Limit:** While tasks run anywhere, the collector still waits if its job waits for space, or a job with open tasks has replicas on a full
  worker. The scheduler cannot tell whether those tasks will start and free the space.
  `collector_waits_while_job_lacks_space` shows the first case, in which the undelivered result itself occupies the space.

## Regression: a queued rerun ended the collector

A tester (a model) found that `run` gave up while the rerun was only queued for a busy, reachable worker, if the job's first open task
awaited a GPU worker. Fix (2) tested only that first task. Now the producer, or a task that must first recompute a lost input of it, must
fit no worker too. A test of the producer alone would let the collector wait without end if only its ancestor needs the excluded worker.
**Tests:** `ExcludedProducerTest`, one for each side.

**Also open.** A tester (a model) found `collector_waits_for_excluded_never_input`. `is_rerun_blocked` tests whether each task of the rerun fits a
worker, but not whether a lost input can be recomputed. No fix was tried.

**Since then.** The rule for [stalls per job](stalls-per-job.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
