# A worker at its thread limit could not reconnect

- **Found by:** A tester (a model). It was a regression of [the fix for DNS timeouts](bug-dns-timeout-delays-lookups.md), in no release.
- **Symptom:** A task had reached `ulimit -u`, and the access file had a host name. After a scheduler restart, each lookup failed with "cannot
  start a thread". The paused task kept its threads, so the worker never reconnected.
- **Cause:** Every lookup needed a new thread.
- **Fix:** One idle thread stays until the `io_context` is destroyed. If no further thread can start, a lookup waits for an existing one.
- **Test:** `AsyncResolverTest.LaterLookupsNeedNoNewThread`.
- **Cost:** One idle thread. At the limit, one DNS timeout delays the other lookups.
- **Rejected on paper:** A lookup on the event loop, which would block it for a DNS timeout. Reusing the last endpoints, which may be outdated.
