# A member hung instead of exiting after a fatal error

**Found by:** A tester, which is a model. A member with a hung disk closed its port and stayed silent. A leader with an outdated
journal hung if a submit was pending.

**Cause:** The error was printed only after all threads had been joined. One was blocked in `fdatasync`. The other waited for a
majority to store the graph, and that majority needed a checkpoint from the stopped event loop.

**Fix:** Closing the journal ends the wait for a graph. `ExitWatchdog` logs the cause and exits if the process still runs 2 s after
a failure, or if the member's own thread is blocked for two minutes.

**Test:** `TermTest` and `ExitWatchdogDeathTest`.

**Cost:** One more thread.
