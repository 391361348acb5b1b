# A resume took harmless differences for changes

Found by a tester, which is a model.

**How it showed.** Batches whose headers differed in letter case outdated each other without end. A job's own delivery
changed a directory in a cell, and so did anything for a cell `/`. A directory result that contained `.handoff/manifest` was
never replaced. An unrecorded result below a directory in `env` was refused. A resume did not attach to a running job of
0.4.0.

**Cause.** Spellings were compared like files, for which any later change counts. The state of a directory included the job's
results. The two refusals were too wide. The digest of a definition covered the strings of the external records.

**Fix.** A result's spelling is that at its job's submit. The state of a directory leaves out the job's results, and `/` has
none. A result with its recorded checksum may be replaced, and so may one below an external directory that contains the whole
results directory. The digest leaves out those strings, and an attach asks the scheduler for the job's digest if that of the
claim differs.

**Test.** `tests/integration/test_resume_unchanged_inputs.py`.

**Cost.** A compile lists the result paths once more if the job has an absolute path as a value.
