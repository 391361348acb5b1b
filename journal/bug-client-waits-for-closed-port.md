# A client waited for a closed data port without end

- **Found by:** A fixer (a model), from the code, and then on real processes.
- **Symptom:** `run` never ended if no reachable worker had space for a result or an upload, or if a result of `rerun = "never"` lay on
  a worker that nobody reached.
- **Cause:** Copies and reruns were the only remedies, and nothing ended the retries when neither was possible.
- **Fix:** The scheduler times a job's failing transfers while none of its tasks runs and no running task may free the space on another
  worker. A worker that has left gets one absence timeout to return: without that, the simulator failed an upload during a reboot of
  the only reachable worker. After 30 leases, it tells the collector, which lets its downloads in progress end and exits unless one succeeds. The job
  stays in `collecting`. For an upload, it stops the job, and holds it for 24 hours if a task has run. While a collector waits, the
  exclusion of its holder lasts at most 15 leases, so that a port that has been opened is noticed.
- **Tests:** `tests/faults/test_closed_ports.py`.
- **Cost:** A client that loses the data ports, but not the scheduler, for over 5 minutes must be started again.
- **Rejected on paper:** Holding the job whose results cannot be delivered. A hold expires, its outputs may be evicted, and a takeover
  during the holder's exclusion would see no replica, so each could lose an irreplaceable result.
