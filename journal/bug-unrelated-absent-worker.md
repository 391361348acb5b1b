# An unrelated absent worker let a resume adopt an output without a copy

- **Found by:** A tester (a model).
- **Symptom:** The resume waited for 10 minutes and failed, instead of running the `rerun = "never"` task again.
- **Cause:** A worker that did not report after a scheduler restart counted as a possible holder for every job, also for later ones.
- **Fix:** Its record has the first job that it cannot know. That also decides the waits for missing inputs and for rollbacks.
- **Tests:** `UnrelatedAbsenceTest`, and `DeparturesTest.TakeoverAdoptsAnOutputThatAnAbsentWorkerMayHave` for the other side.
- **Second fix:** A worker that left during the held job counted as a holder of all its outputs. The scheduler now remembers the
  replicas that it had. Test: `TakeoverRunsTheProducerOfAnOutputThatTheAbsentWorkerLacks`.
- **Limit:** The journal has no locations, so after a scheduler restart or a further takeover it again counts for all of them. Guessing
  that it has none would run `rerun = "never"` tasks twice. The wrong guess costs one absence timeout and another resume.
  `tests/known_bugs/documented/resume_waits_for_absent_worker_after_restart.py` shows it. A fix must journal each copy of such an output before its
  download starts, which was not tried. Journaling only the worker's `--disk-limit` would satisfy the script, and miss every other case.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
