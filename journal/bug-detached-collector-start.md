# `submit` exited with 0 although its collector had not started

Found by a tester, which is a model.

**How it showed.** With `--access <(COMMAND)`, nothing was ever collected.

**Cause.** The collector got the path of a descriptor that it does not inherit, and `submit` never looked at it again.

**Fix.** A pipe is refused before the submit. After the upload, `submit` waits until a collector has its staging directory,
and fails if the process exits first.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** `submit` returns later by the start of the collector.
