# A job waited for a worker that `cluster start` had left out

- **Found by:** A tester (a model).
- **Symptom:** After `cluster stop` and `cluster start` with one worker instead of two, a `rerun = "never"` task waited 10 minutes.
- **Cause:** A stopped worker is absent, and such a task waits for it to take the second copy.
- **Fix:** `cluster start` already refuses to omit a worker that has files. It now tells the scheduler that the omitted ones are
  retired, which ends their absence as the exchange of a disk does. A later start can use them again.
- **Test:** `test_local_cluster_changes.py::test_job_does_not_wait_for_an_omitted_worker`.
- **Cost:** One request per omitted worker.
- **Rejected:** Stopping idle workers by a drain request instead of SIGTERM. It misses a stop with a live job, and a reboot.
