# `worker drain --wait` ignored a stopped worker of the same name

**Found by** a tester, which is a model (`drain_wait_ignores_stopped_worker_of_same_name`).

**Symptom.** Two workers on one machine had the default name, and one had been stopped with the only copy of an output. `worker drain HOST --wait` exited with 0,
which tells the operator that the directories can be deleted.

**Cause.** `handle_drain` reported a lost worker only if no live one had that name.

**Fix.** The reply also lists each worker of that name that may return with replicas, so the command drains the live ones and exits with 1. Listing every lost
worker would fail the command for good after any crash.

**Test.** `tests/integration/test_drain_by_name.py`.

**Cost.** None.
