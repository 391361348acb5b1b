# A slow cleanup counted as stuck

- **Found by:** A tester (a model).
- **Symptom:** A worker that was deleting a large job when the scheduler restarted was refused after 6 leases, and another job's
  running task started again.
- **Cause:** The [limit on a cleanup](bug-stuck-cleanup-blocks-job.md) measured only the elapsed time.
- **Fix:** Until `Ready`, heartbeats carry the number of directory entries that the worker has removed or renamed. The timeout starts
  again whenever it rises, for up to 10 minutes, because a process that keeps creating files could make it rise without end.
- **Tests:** `test_slow_cleanup.py`, `BoundedWaitsTest.CleanupIsStuckOnlyOnceItHasStoppedAdvancing`.
- **Cost:** The worker's tasks stay paused, and its replicas unavailable, for as long as the cleanup advances.
