# `--max-workers 0` does not end an idle pool (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The old pool kept running, and started workers with its old arguments for the next job.

**Cause.** `PoolRegistry::handle_disconnect` erases the pool's entry when the second command exits, before the first one's next request, which then
counts as a new pool.

**Open.** No fix was tried. Proposed rule: The scheduler remembers that a connection was superseded for as long as it is open.

**Test.** In `tests/known_bugs`: `pools/idle_pool_survives_max_workers_zero.py`.
