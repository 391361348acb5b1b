# A worker with a read-only disk counts as usable (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A job that needs a spill waited without end, and so did a `never` task. A task failed after 11 attempts on that one worker. Each job
finishes if the worker is dead.

**Cause.** `get_stall_rules` waits for any suspension that ends within 4 leases, and none exceeds 3.2. `is_staying` counts a worker with
`has_failing_disk` for protection. `handle_failure_cause` counts repeated errors of one worker against the task.

**Open.** No fix was tried. Proposed rule: A worker with a failing disk counts for nothing until a write of its own succeeds, and its errors are not
the task's.

**Tests.** In `tests/known_bugs`: `core/read_only_worker_prevents_spill.py`, `core/read_only_worker_blocks_never_task.py`,
`core/read_only_worker_uses_up_retries.py`.
