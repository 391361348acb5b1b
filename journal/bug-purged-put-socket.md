# After a purge of the worker's directory, every put fails (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The worker stayed `active`, and each put used a retry.

**Cause.** `WorkerHost::run_until_exit` binds `put.socket` once, and nothing recreates it or `bin/handoff`.

**Open.** No fix was tried. Proposed rule: The worker restores both before it starts an attempt.

**Test.** In `tests/known_bugs`: `worker/purged_put_socket_fails_every_put.py`.
