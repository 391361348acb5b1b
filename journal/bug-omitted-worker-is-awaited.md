# A job waits for a worker that `cluster start` has left out

- **Found by:** A tester (a model).
- **Symptom:** After `cluster stop` and `cluster start` with one worker instead of two, a `rerun = "never"` task waits 10 minutes.
  Nothing is lost.
- **Cause:** A stopped worker is absent, and such a task waits for it to take the second copy.
- **Tried and undone:** `cluster start` told the scheduler to retire each omitted worker by name, which ended its absence. Another
  tester (a model) showed that this lost data. A separately started worker of the same name was down and had the only copy of a
  `rerun = "never"` output. The job failed after 32 s, and the worker deleted the output when it returned. An unmounted or unreadable
  directory also counted as one without files, `worker drain` no longer knew the worker, and a removed directory still caused the wait.
- **Rejected:** Stopping idle workers by a drain request instead of SIGTERM. It misses a stop with a live job, and a reboot.
  Retiring only a worker that the scheduler knows to have no files misses the same cases, as it has no inventory after its restart.
- **Fix:** `cluster start` passes the scheduler the location (host, name and path) of each omitted worker that has a directory or a log.
  Such a worker stays absent, so every wait for its files remains, and only the wait for it to take a second copy ends. Nothing is
  journaled. Once the worker has connected, it counts as any other.
- **Tests:** `OmittedWorkerTest`, and in `test_local_cluster_changes.py`, `test_never_task_does_not_wait_for_an_omitted_worker` and
  `test_omitted_worker_stays_known`.
- **Limit:** The wait remains if the cluster's directory has moved, or the worker's log was removed too. A job that lacks space
  still waits for the absence timeout before it fails.

## Open: the first start after an upgrade

A tester (a model) stopped a local cluster of 0.4.0 with a live job, and started it under this release with fewer workers. A `rerun = "never"`
task then waits for the omitted worker, for at most 10 minutes. The record of 0.4.0 has `location_id` 0, so `has_absent_copy_target` cannot match it
with `--omitted-location`. No fix was tried: to count every record without a location as omitted would also end the wait for a remote worker,
and leave an irreplaceable output with one copy. The script is `upgrade_with_fewer_workers_stalls_job`.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
