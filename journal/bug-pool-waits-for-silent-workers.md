# A pool starts no worker while all workers are silent (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** After a scheduler outage in which all allocations had ended, `status` said "waiting for 2 workers to report" without end. After the death
of the only permanent worker, its tasks stayed `running` beside an idle pool.

**Cause.** `extend_loss_deadline` declares no worker lost while all are silent, so only a new worker ends the wait. But `PoolRegistry::handle_request`
answers `is_recovering` while any worker is awaited, and `DemandMeter::add_other_worker` does not count the attempts of a silent worker.

**Open.** No fix was tried. Proposed rule: A pool's demand ignores silent workers, and counts their attempts as load.

**Tests.** In `tests/known_bugs`: `pools/pool_hangs_after_scheduler_restart.py`, `pools/pool_ignores_tasks_of_dead_worker.py`.
