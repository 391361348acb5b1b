# A group on slow disks never kept a leader

**Found by:** In CI, `cluster start --schedulers 3` did not end within 90 s. Its logs were not kept. Another test's log from that run showed
about half a second between steps that each sync a file, while compilers wrote to the same disk.

**Wrong guesses:** 240 repeats of the test's commands at a load of 40 passed, and so did 150 s of starts on 30 groups whose members and
etcd processes were stopped for random times. A delay in every `fsync` and `fdatasync` showed the hang. **That CI met this cause is an inference.**

**Cause:** A new leader read its journal with the code of a restart, which first syncs each segment. A scheduler thread that waits for 1.5 s
counts as hung, so the leadership moved to the next member, which did the same.

**Fix:** Only the recovery at a process's start syncs the segments and drops their cached pages. A leader reads what its own process has synced.
Timeouts that double after each lost term would also end the cycle, but would delay the failover from a thread that really hangs. They were not built.

| Delay of each sync, s | Start before, s | Start after, s |
|--:|---|---|
| 0.3 | 11, 11, 11 | Not run |
| 1.2 | 36, 36, 37 | Not run |
| 1.6 | Not run | 46, 46, 47 |
| 2 | No leader in three runs of 155 s | 55, 55, 55 |
| 3 | Not run | 81, 82, 85 |

**Test:** `test_new_leader_waits_for_no_sync_of_its_journal`, which fails without the fix.

**Left:** The first start of a group makes about 27 syncs in sequence.
