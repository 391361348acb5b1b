# A worker that stayed `connecting` blocked its jobs

- **Found by:** A tester (a model).
- **Symptom:** A worker with a read-only disk reconnected after a scheduler restart. Its output was neither served nor
  recomputed, and no stall took any step.
- **Cause:** A worker sends `Ready` only after its cleanup. Its heartbeats kept it live, and nothing bounded that state.
- **Fix:** After 6 leases its replicas count as lost, as those of an unreachable worker do, until it is ready. If it has
  attempts, it is first refused until its lease has expired, because it reports no end of an attempt before `Ready`.
- **Tests:** The four cases of `BoundedWaitsTest` with a stuck cleanup.
- **Cost:** A cleanup that takes over a minute causes reruns.
- **Rejected:** Declaring it lost. It reconnects at once, and each `Hello` would cancel the reruns.
