# A stopped worker repeats a `never` task that it has not reported (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The task completed during a scheduler outage, its worker got SIGTERM, and it ran again after both had returned.

**Cause.** The worker keeps the outputs on its disk, but not the report that the scheduler needs to commit them.

**Open.** No fix was tried. Proposed rule: The worker stores that report with the outputs.

**Test.** In `tests/known_bugs`: `documented/stopped_worker_repeats_unreported_never_task.py`.
