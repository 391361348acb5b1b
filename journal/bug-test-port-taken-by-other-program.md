# Another program took a test's reserved port

**Found by** a run of CI beside unrelated clusters with fixed ports, in which a worker of
`test_interrupted_collection_shows_no_partial_result` could not listen.

**Cause.** A reservation has `SO_REUSEADDR`, so that the worker can bind the port. Any other server that names it can too.

**Fix.** Each pytest process of the integration and fault suites enters a network namespace of its own, if it has the privilege.
Without it, as before, other tests and ephemeral ports cannot take a reservation, but such a server can.

**Test.** `test_ports_are_private` in `tests/integration/test_harness.py`.
