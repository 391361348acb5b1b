# Damage to the last acknowledged record was cut silently

**Found by:** It was a known limit of [the journal's design](journal-design.md). A tester, which is a model, flipped one bit after a crash:
the record was cut and its job's graph deleted, and the scheduler then said "Nothing was deleted".

**Cause:** The marker that tells damage from a torn write followed only after 100 ms of idleness, and members wrote none.
Recovery cut the tail before the graphs had loaded, and removed unused graphs before any worker had reported.

**Fix:** The marker is synced before the acknowledgement, by members too. Recovery modifies nothing until the graphs have
loaded, and moves a torn tail to `journal/cut-tail`. Unused graphs stay until the workers have reported and two leases have
passed. A marker without a sync would be cheaper, but does not survive a power loss; it was not built.

**Test:** `DurableRecordTest`, and in `test_state_recovery.py` the tests of the last acknowledged record, the torn tail and
the cut record.

**Cost:** Two syncs per group commit instead of one. Seconds in three alternating runs, with one worker of 4 CPUs, on a machine
with a load average of 40 to 64 on 32 cores, so that only the group's figures show a trend:

| Workload | Schedulers | 0.4.0 | With the fix |
|---|---|---|---|
| A chain of 300 tasks | 1 | 2.8, 4.2, 4.8 | 5.3, 5.0, 3.6 |
| A chain of 300 tasks | 3 | 5.5, 5.9, 5.0 | 6.2, 7.1, 6.1 |
| 3,000 times `true` | 1 | 2.2, 3.6, 4.2 | 3.6, 4.0, 2.4 |
| 3,000 times `true` | 3 | 4.3, 5.7, 3.8 | 6.6, 7.3, 4.4 |

**Not covered:** Damage that also destroys the marker, such as a zeroed block, still looked like a torn write, until
[a separate file](bug-zeroed-journal-tail.md) replaced the marker.
