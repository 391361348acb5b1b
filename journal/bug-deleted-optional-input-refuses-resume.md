# A deleted optional external input refuses the resume (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Every resume exited with 2, although the manual allows the deletion.

**Cause.** `extract_inputs` gives a missing optional input a version of its own, which changes the fingerprint.

**Open.** No fix was tried. Proposed rule: A missing optional input keeps its recorded version if a required input of that task is missing too.

**Test.** In `tests/known_bugs`: `resume/deleted_optional_reads_refuse_resume.py`.
