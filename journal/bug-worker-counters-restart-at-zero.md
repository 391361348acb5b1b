# A worker's counters fell to 0 at a scheduler restart

- **Found by:** A tester (a model).
- **Symptom:** `handoff_worker_orphans_total` went 1, 0, 1, so the documented alert fired without a new orphan.
- **Cause:** The counters come from heartbeats, and a worker without one was exported with 0.
- **Fix:** Its three counters have no series until its first heartbeat. It costs nothing.
- **Tests:** `PrometheusTest.OmitsTheCountersOfAWorkerThatHasNotReportedThem`,
  `BoundedWaitsTest.CountersAreAwaitedUntilTheFirstHeartbeatAfterARestart`.
