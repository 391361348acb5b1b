# Every retry ran on the worker on which the task had failed

**Found by** a tester (a model), with two triggers: a third worker whose disk is too small for the input, and a restart of the
scheduler during `retry_delay`.

**Cause.** The policy chose the small worker, where nothing happened, and the core then started the task beside its input. A restart
forgot the worker of the failure.

**Fix.** A retry goes to a disk that can hold its inputs, and the core's own search tries the failed worker last. A restart takes that
worker from the task's row. It costs nothing.

**Test.** `tests/integration/test_retry_placement.py`, which failed in 4 of 6 runs without the fix, and
`AssignmentTest.RetryAvoidsFailedWorkerAfterRestart`.
