# The rollback of a long chain saturates the scheduler (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A chain of 7,000 tasks took 1.3 s of the event loop, and its first 5,800 reruns 77 s.

**Cause.** In each slow tick, `review_retained_objects` searches without a budget from every retained output down to the first outdated task.

**Open.** No fix was tried. Proposed rule: Keep per task whether it has an outdated descendant, and update that when one changes.

**Test.** In `tests/known_bugs`: `scale/deep_rollback_saturates_scheduler.py`.
