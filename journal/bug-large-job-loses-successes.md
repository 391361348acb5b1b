# A large job loses the record of its last successes (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** `run` exited with 0, and the resume repeated 20 of 20 finished tasks.

**Cause.** `limit_retention` releases the graph while `CheckRecorder::finish_recording` pages through it. `list_checks` then returns an empty list,
which reads as no checks.

**Open.** No fix was tried. Proposed rule: The graph stays while a client is attached to its job, and a query of a released one is an error.

**Test.** In `tests/known_bugs`: `scale/large_job_loses_recorded_successes.py`.
