# A container task fails although a worker can run it (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** 10 of 12 tasks failed without an attempt on the one worker that had Apptainer. A task failed within seconds when that worker got SIGTERM.

**Cause.** `handle_failure_cause` compares the count of `OUTCOME_CONTAINER_UNAVAILABLE` with the number of live workers, and remembers only the last
worker.

**Open.** No fix was tried. Proposed rule: The inability belongs to the worker. The task fails only if no live or absent worker remains without it.

**Tests.** In `tests/known_bugs`: `worker/task_alternates_between_workers_without_apptainer.py`,
`worker/container_task_fails_while_capable_worker_restarts.py`.
