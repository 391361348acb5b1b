# A replaced file went unnoticed if it was also a source of `[files]`

Found by a tester, which is a model.

**How it showed.** A step that read `$fastq` by path was kept beside a quality report of the new reads.

**Cause.** Sources of uploads were left out of the external files, although their content enters only the fingerprints of
the tasks that have them as inputs.

**Fix.** They are recorded, with 32 bits of their checksum. Two states that both have one are compared by it, and others by
their times. Exempting only the readers of the upload was rejected, because a `touch` would rerun every other task of the
row. A checksum in place of the time was rejected, because adding a `[files]` entry would.
A tester then saw that a `touch` still counted if `[files]` had a relative path, so its canonical path is matched too.

**Test.** `tests/integration/test_resume_outside_changes.py` and `test_resume_unchanged_inputs.py`.

**Cost.** One manifest line per such file. A change between the last run of 0.4.0 and the first record is not seen.
