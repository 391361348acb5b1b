# A header edit from `ref` to `REF` outdated nothing

Found by a tester, which is a model.

**How it showed.** A command with `${REF:-hg19}` kept its result of hg19.

**Cause.** Fingerprints have the names in lower case, but a task also gets the variable as the header spells it.

**Fix.** The spelling of each column of each step is recorded like an external file, so the first record outdates nothing.
Putting it into the fingerprint would recompute every campaign with a header such as `Sample_ID`. Asking for `--ignore-env`
was rejected, because that choice would also exempt the files of the column.

**Test.** `tests/integration/test_resume_outside_changes.py`.

**Cost.** A change of letter case reruns the tasks that get the column, even if they read only the lower-case variable.
