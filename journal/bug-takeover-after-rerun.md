# A takeover mishandles a rerun of the held job (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** After a held job had rerun a random task, its resume discarded the held outputs and failed. With a results URL it finished, but the next
resume ran tasks again.

**Cause.** `collect_until_end` does not call `renew_rerun_records` for a held job, so the manifest keeps the first attempt's digest. `adopt_commit`
writes no receipt, so `format_result_lines` never renews the revisions.

**Open.** No fix was tried. Proposed rule: A hold and an adoption renew the records of reruns, as the end of a job does.

**Tests.** In `tests/known_bugs`: `resume/takeover_rejects_rerun_of_held_job.py`, `resume/takeover_leaves_export_outdated.py`.
