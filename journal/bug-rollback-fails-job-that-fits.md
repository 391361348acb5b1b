# A rollback fails a job that fits (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Five tasks with exact hints and a serial peak of 95 MB failed on a disk of 101 MB, after two reran together and one wrote other bytes.

**Cause.** `is_safe` books nothing for the rollback that a rerun may cause.

**Open.** No fix was tried. Proposed rule: Admission counts the consumers that a rerun can roll back as unfinished.

**Test.** In `tests/known_bugs`: `core/rollback_fails_job_that_fits.py`.
