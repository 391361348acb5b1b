# A takeover repeats a `never` task below a kept result (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Without any fault, the takeover deleted the held output, and the unchanged task ran again.

**Cause.** `has_same_inputs` requires an adopted producer unless the input is an upload in the new job. A producer that was an upload in the held job
is never adopted.

**Open.** No fix was tried. Proposed rule: Adoption compares the checksums of the inputs, however they were made.

**Test.** In `tests/known_bugs`: `resume/takeover_repeats_never_task_below_kept_result.py`.
