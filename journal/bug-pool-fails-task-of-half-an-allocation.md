# A pool fails a task that needs just over half of an allocation (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** One of four equal tasks of 55% of an allocation failed the job. Tasks of 70% all finished.

**Cause.** No worker has enough time left after one task, so `get_required_lifetime` starts the next although its known run time exceeds the
remainder. The successor takes a new task, so the same one meets this three times, and `OverlongTasks::count_ends` counts each.

**Open.** No fix was tried. Proposed rule: Only an attempt that had nearly a whole allocation counts as evidence that its task is too long.

**Test.** In `tests/known_bugs`: `pools/pool_fails_task_of_half_an_allocation.py`.
