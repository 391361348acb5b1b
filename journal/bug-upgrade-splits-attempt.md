# Results of one attempt counted as two after an upgrade

Found by a tester, which is a model.

**How it showed.** An unchanged resume reran a task whose first result 0.2.0 had delivered.

**Cause.** The lines of 0.2.0 have no token, and the jobs were compared with `!=`.

**Fix.** `JobKey::matches`.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** None.
