# A results directory of an unknown version was modified

Found by a tester, which is a model.

**How it showed.** `run` appended to its definitions, and its error named only version 1.

**Cause.** The manifest was read last.

**Fix.** It is read before anything is written, and the errors for a manifest, a claim and a link record quote the header.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** None.
