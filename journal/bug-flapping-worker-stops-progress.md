# A flapping link restarts a rerun without end, or fails a task (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** 15 flaps killed 14 reruns beside an idle healthy worker. A task that had only run on the flapping worker failed for good.

**Cause.** Each return makes `cancel_unneeded_rerun` revoke the rerun, and each silence deletes the partial download. `lose_attempt` does not set
`failed_worker`, and `weigh_loss` counts repeated losses of one worker in full.

**Open.** No fix was tried. Proposed rule: A worker's repeated losses are evidence against that worker: its return cancels no rerun, and they count
once against a task.

**Tests.** In `tests/known_bugs`: `core/flapping_holder_restarts_rerun_forever.py`, `core/flapping_worker_fails_harmless_task.py`.
