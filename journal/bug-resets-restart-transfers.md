# Periodic connection resets prevented a client's transfers

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** Behind a proxy that reset each connection after 8 MB, a file of 20 MB was neither uploaded nor collected.

**Cause.** The scheduler deleted a partial upload after any failure, and the collector its partial file after one try per holder.
Between workers, downloads resumed, but a connection that ended before its first progress report counted as one without progress.

**Fix.** A client resumes at the same worker for as long as each connection advances. `FetchFailed` carries the received bytes,
and the core keeps an interrupted push that has advanced.

**Test.** `test_reachability.py::test_transfers_resume_after_periodic_resets`.

**Cost.** The partial upload of a client that has died stays until the client returns, or for 60 s.
