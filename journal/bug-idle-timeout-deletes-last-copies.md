# Idle workers left with the last copies of results

- **Found by:** A tester (a model), with the Slurm script.
- **Symptom:** All workers reached `--idle-timeout` together while results waited for `collect`. No drain could finish,
  and the script removed the directories.
- **Cause:** The worker started a drain with a timeout by itself, without knowing whether a peer could take its files.
- **Fix:** An idle worker with replicas only sets `Heartbeat.is_idle`. The scheduler copies its objects while it stays
  active, and sends `Shutdown` in the turn in which all of them are redundant. A draining state was rejected, because it
  would need an undo when the peer leaves.
- **Tests:** `test_idle_workers_with_needed_copies_stay_until_the_results_are_collected`,
  `test_idle_worker_leaves_once_a_peer_has_its_results`.
- **Cost:** Up to two allocations stay while irreplaceable objects are needed, and a worker with replicas does not leave
  while the scheduler is down. `scancel` and the time limit still delete what no peer took.
