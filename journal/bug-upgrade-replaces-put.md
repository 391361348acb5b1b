# After an upgrade, tasks of the old worker run the new `handoff put` (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** With a worker of 0.5.0 and the program of 0.6.0, each attempt was discarded at its put, and the worker was suspended.

**Cause.** `link_own_program` links `bin/handoff` to the program's path, and put.proto has no version.

**Open.** No fix was tried. Proposed rule: Tasks run the worker's own executable.

**Test.** In `tests/known_bugs`: `worker/upgrade_of_program_fails_every_put.py`.
