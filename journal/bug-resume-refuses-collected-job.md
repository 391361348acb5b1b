# `--resume` refused the same running job after a killed `collect`

Found by a tester, which is a model.

**How it showed.** The job was submitted without `--results`, and the resume said that it differed.

**Cause.** The claim of a collector has no definition digest.

**Fix.** For such a claim, the client asks the scheduler, which hashes the graph.

**Test.** `tests/integration/test_results_directory_states.py`.

**Cost.** The scheduler copies and hashes the graph once for such a resume, on its event loop.
