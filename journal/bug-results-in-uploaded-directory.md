# A job whose `[files]` directory contained its results directory always failed

Found by a tester, which is a model.

**How it showed.** The error said that the content had changed after the submit.

**Cause.** The client created `.handoff` in the directory after it had hashed it.

**Fix.** The job is refused before anything is created.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** None.
