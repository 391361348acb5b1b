# A resume in a restored results directory ran a live job again

Found by a tester, which is a model.

**How it showed.** Two jobs ran the same `rerun = "never"` task at once.

**Cause.** Only claims were consulted, and the backup was older than the claim.

**Fix.** A job is refused if it shares a result path with a live job that has the id of the directory and no line in its
manifest. A copy beside the original is not refused. A backup from before the first job has no id, and is a new directory.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** One more listing of the jobs per submit into a used directory.
