# A step with resources from a column lost its container

- **Found by:** A tester (a model): `column_resource_drops_container`.
- **Symptom:** With `cpus = "{threads}"`, the step ran in the job's default image or on the worker's machine, and the job
  exited with 0.
- **Cause:** `add_variant` listed the fields of the command that a variant keeps, and `container` was added later.
- **Fix:** A variant starts as a copy of the whole command. The image is part of the fingerprint, so a resume recomputes
  the affected results.
- **Tests:** `JobTest.StepKeepsItsContainerWithResourcesFromColumn`.
- **Cost:** None measured.
