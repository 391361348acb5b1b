# The plan of a resume takes quadratic time for overlapping windows (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The plan took 0.1 s for 1,000 windows, and 23 to 35 s for 10,000.

**Cause.** Each pass of `select_kept_tasks` over the whole graph outdates one more window.

**Open.** No fix was tried. Proposed rule: Propagate with a work list.

**Test.** In `tests/known_bugs`: `scale/resume_of_windows_takes_quadratic_time.py`.
