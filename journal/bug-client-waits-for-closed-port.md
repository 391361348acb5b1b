# A client waited for a closed data port without end

- **Found by:** A developer (a model), from the code, and then on real processes.
- **Symptom:** `run` never ended if no reachable worker had space for a result or an upload, or if a result of `rerun = "never"` lay on
  a worker that nobody reached.
- **Cause:** Copies and reruns were the only remedies, and nothing ended the retries when neither was possible.
- **Fix:** The scheduler times a job's failing transfers while none of its tasks runs and no running task may free the space on another
  worker. A worker that has left gets one absence timeout to return: without that, the simulator failed an upload during a reboot of
  the only reachable worker. After 30 leases, it tells the collector, which lets its downloads in progress end and exits unless one succeeds. The job
  stays in `collecting`. For an upload, it stops the job, and holds it for 24 hours if a task has run. While a collector waits, the
  exclusion of its holder lasts at most 15 leases, so that a port that has been opened is noticed.
- **What failed:** A tester (a model) broke the first version twice. Each silent port costs 5 s, so the timeout expired before a reachable
  worker had its turn; now an upload or a collector goes on while an untried worker has the object or the space. And a job without a
  results directory was held, but no resume found it, so its `never` task ran again; such a job is no longer stopped once a task has run.
  With the first change alone, a collector with three silent holders and a lease of 500 ms did not give up within 100 s, as their timeouts
  counted as a gap in its failures.
- **What remains:** That `submit` waits for the port without a timeout (`blocked_submit_without_results_waits`). An exit of that client alone
  does not help: 60 s later the scheduler stops the job for its silent submitter, and the finished tasks are lost all the same. The wait loses nothing.
- **Tests:** `tests/faults/test_closed_ports.py`, and `SilentPortsTest` for the collector's turn through the workers.
- **Cost:** A client that loses the data ports, but not the scheduler, for over 5 minutes must be started again. With many silent
  ports, the error comes only after each has timed out.
- **Rejected on paper:** Holding the job whose results cannot be delivered. A hold expires, its outputs may be evicted, and a takeover
  during the holder's exclusion would see no replica, so each could lose an irreplaceable result.

**Since then.** The rule for [stalls per job](stalls-per-job.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
