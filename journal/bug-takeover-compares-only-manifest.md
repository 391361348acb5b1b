# A takeover adopted outputs of another file

Found by testers, which are models.

**How it showed.** After a `collect` that first ran when the job was already held, and after a restore of the project, a
resume exited with 0 and had results of a replaced file.

**Cause.** The files were compared only with the manifest, which lacked the state at the submit of the held job.

**Fix.** `OutsideChanges` also compares with the list that the scheduler has of that job. Writing that list into the
manifest instead would outdate the restored results, which are right.

**Test.** `tests/integration/test_resume_outside_changes.py`.

**Cost.** One listing per takeover.
