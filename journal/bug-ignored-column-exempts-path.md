# `--ignore-env COLUMN` exempted another column with the same path

Found by a tester, which is a model.

**How it showed.** With `raw` ignored, a task that read the replaced file as `$fastq` was kept.

**Cause.** The exemption was by path, to cover both variables of one column.

**Fix.** It is by normalized column name.

**Test.** `tests/integration/test_resume_outside_changes.py`.

**Cost.** None.
