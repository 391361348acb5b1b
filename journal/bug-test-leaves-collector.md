# A test left a detached collector running

**Found by** a model that listed the processes after a run of CI.

**Cause.** `submit --results` leaves a `handoff collect`, which rightly outlasts a scheduler's outage. If a test's teardown killed the
scheduler before that collector had seen the job end, it waited for ever.

**Fix.** `Cluster.close` kills the collectors that use an access file of its directory.

**Test.** `test_close_ends_a_detached_collector` in `tests/integration/test_harness.py`.
