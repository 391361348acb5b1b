# The Slurm script deletes last copies when its allocation ends

- **Found by:** A review and a tester (models). `tests/known_bugs/documented/scancel_deletes_last_copy.py` shows it.
- **Symptom:** After `scancel` or at the time limit, the script removes the worker's directory with the last copies that no peer took.
- **Done:** The worker drains for half of `KillWait`, last copies first and irreplaceable ones before the others.
  [An idle worker stays](bug-idle-timeout-deletes-last-copies.md) while it has last copies.
- **Fixed:** In an allocation without a time limit, an idle worker exited during a long outage of the scheduler, and the script deleted
  its replicas. The script now always passes `--time-limit`, with which the worker stays. Such an allocation then needs `scancel` if the
  scheduler never returns. Test: `test_worker_of_an_unlimited_allocation_has_a_time_limit`, with `IdleTimeoutTest`.
  Another tester (a model) showed that this limit of 3650 days cost the worker its preference over one with 5 minutes left. A worker now
  reports no lifetime for it. Test: `IdleTimeoutTest.WorkerOfAnUnlimitedAllocationReportsNoLifetime`.
- **Fixed later:** The script kills a hung worker after two thirds of `KillWait`, to have time for the cleanup. It counted sleeps of 0.1 s, which take much longer
  on a busy node, so Slurm's kill came first and the directory stayed. The clock now ends that wait too. The count remains, because `SECONDS` has whole seconds and
  follows changes of the clock. Test: `test_cancelled_worker_is_killed_by_the_clock_on_a_busy_node`.
- **Why the rest has no fix:** Slurm kills every process after `KillWait`, whatever the script does. If no peer has taken the bytes by
  then, they can be only in these locations:

| Location | Why not |
|---|---|
| The node's disk | No process is left to serve or delete them, and the user may never get that node again. Every `scancel` of all workers would leave whole disks of data behind, against promise 4 |
| The scheduler or a shared file system | Promise 6 rules both out, and `KillWait` bounds that transfer too |
| The client | An attached one already collects during the drain. In the script none is attached |

Recomputable outputs run again. For the others, the job reports the loss and names the object.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
