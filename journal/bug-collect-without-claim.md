# `collect` never uploaded kept results without the claim of the submitter

Found by a tester, which is a model.

**How it showed.** It waited for ever after a restore of the directory, and for a resumed job of 0.2.0.

**Cause.** It returned before it set the directory of the kept results, which needs nothing from the claim.

**Fix.** It sets it for every job that may have kept results.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** None.

**Still open.** If the restore has also removed the `kept` line of the job, `collect` delivers everything and then exits
with 1, because nothing says which results the job has kept. The script of the tester expects 0.
