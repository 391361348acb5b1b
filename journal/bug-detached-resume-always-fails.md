# A detached resume fails on every new cluster (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Five resumes in a row failed with "Run with --resume again".

**Cause.** `fail_unreproduced_task` records the mismatch only in the job's status, and no export carries it.

**Open.** No fix was tried. Proposed rule: The mismatch is exported as a receipt.

**Test.** In `tests/known_bugs`: `resume/detached_resume_fails_on_every_new_cluster.py`.
