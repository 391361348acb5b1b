# The pause of thousands of processes comes after their reassignment (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** With 4,200 processes and `--lease 3s`, up to 126 first attempts wrote up to 0.9 s after their second attempts had started.

**Cause.** `pause_tasks` stops nothing before a full scan of `/proc`, and checks its timeout only between passes. `stop_groups` comes last.

**Open.** No fix was tried. Proposed rule: Stop the process groups first, and scan for the remaining processes afterwards.

**Test.** In `tests/known_bugs`: `scale/slow_pause_overlaps_attempts.py`.
