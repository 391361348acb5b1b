# `cluster start` never succeeded after a restore with a lease of 100 s or more

**Found by:** A tester, which is a model.

**Cause:** After a restore or a reboot, the scheduler refuses a worker for 1.2 leases from its own start, because the earlier process
might still run. The launcher ended the cluster after 120 s, and the next start began that wait again.

**Fix:** The list of workers shows this wait as `awaited_lease_seconds`. The launcher regards a worker as started if that exceeds a
minute, and the worker joins later. A longer timeout would block the command for as long, and an interrupt would restart the wait.

**Test:** `test_local_cluster_restore.py`.

**Cost:** In that case, `cluster start` returns before the worker is active.
