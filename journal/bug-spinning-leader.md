# A leader whose scheduler thread spun was not replaced

**Found by:** It was a known limit of [the liveness rules](group-liveness.md). No input is known that causes such a loop.

**Cause:** Any CPU time counted as progress, so that no member abandons a long restore.

**Fix:** In the event loop, CPU time counts only up to 15 s since the loop last ran its timer. A restore still has no limit, because
each member would abandon it in turn.

**Test:** `ThreadProgressTest`. The transfer that follows is that of a blocked thread. No test makes a real process spin.

**Cost:** A turn of more than 16.5 s of CPU time causes a failover.
