# Builds in the background failed a test under ASan

**Found by** a run of CI. Both cases of `test_swarm_outlives_a_member` timed out before every member had served a range.

**Cause.** The TSan build ran beside the ASan tests at `SCHED_IDLE`, and the sharded unit tests now keep their CPUs busy to the end. The
load average reached 168, a worker took 4 s to start, and the suite took 795 s instead of about 500. The test's transfer lasts 3.5 s. That
a member missed it is inferred: on an idle machine, 12 of 12 runs pass.

**Fix.** CI finishes the builds and the lint before the tests with sanitizers. The test is unchanged.

**Cost.** Those steps overlap only the tests without a sanitizer.
