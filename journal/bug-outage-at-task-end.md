# A storage outage at a task's end repeats the task (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** An outage of 8 s discarded a successful attempt, also with `rerun = "never"` and `retries = 0`.

**Cause.** `AttemptHost::check_external_versions` gives up after 5 s, and `OUTCOME_STORAGE_UNAVAILABLE` ends the attempt.

**Open.** No fix was tried. Proposed rule: After the command, the worker keeps the outputs and repeats the check.

**Test.** In `tests/known_bugs`: `storage/outage_at_task_end_repeats_task.py`.
