# An unrelated absent worker let a resume adopt an output without a copy

- **Found by:** A tester (a model).
- **Symptom:** The resume waited for 10 minutes and failed, instead of running the `rerun = "never"` task again.
- **Cause:** A worker that did not report after a scheduler restart counted as a possible holder for every job, also for later ones.
- **Fix:** Its record has the first job that it cannot know. That also decides the waits for missing inputs and for rollbacks.
- **Tests:** `UnrelatedAbsenceTest`, and `DeparturesTest.TakeoverAdoptsAnOutputThatAnAbsentWorkerMayHave` for the other side.
- **Limit:** The journal has no locations, so a worker that left during the held job still counts for all of its outputs.
