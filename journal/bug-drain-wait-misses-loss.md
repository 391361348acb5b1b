# `worker drain --wait` exited with 0 after a loss, or never returned

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** It exited with 0 when the draining worker died behind a later one with its name, or had left the listing.
It polled for ever after a crash and a restart, which no counter showed either. A drain of a lost worker exited with 0
and did nothing.

**Cause.** The command polled the listing by name, and only a declared loss was counted.

**Fix.** The reply names each worker by index and count of losses, and the command follows those. A restart of a live
worker counts as a loss, unless the scheduler restarted too and it was not draining. A lost worker's drain is an error.

**Test.** `test_remembered_decisions.py::test_wait_fails_if_a_worker_is_lost_behind_a_later_one_with_its_name`,
`test_wait_fails_if_the_worker_restarts_and_the_crash_is_counted` and `test_drain_of_a_lost_worker_fails`.

**Cost.** New fields of the client protocol.
