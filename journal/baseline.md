# The baseline

Commit `b80b38d` ("Add the client and the handoff command") is the first in which a campaign ran end to end. Later
versions are measured against it. It is not a naive version: the first design already had graph partitioning, early
transfers, relays, the journal and recovery, so later gains over it are small except on small objects, tight disks and
the tail of large jobs. `placement.md` has the figure for greedy placement.

On 16 one-core machines with `--disk-limit 6GiB`, objects of 1 to 20 MB, one run each, every run verified:

| Workload | Seconds | Bytes moved per byte written | Scheduler CPU, s |
|---|--:|--:|--:|
| independent | 7.4 | 0.007 | 0.63 |
| joint | 32.3 | 0.439 | 2.52 |
| joint, `--failure-rate 0.1` | 32.7 | 0.432 | 2.31 |
| shuffle | 29.3 | 1.232 | 1.87 |

Control, on 8 workers of 2 CPUs on one machine at a load average of 65, took 20.7 s. The simulator ran `full` for 100
workers in 293 s with machines that differ by 2 times in CPU speed and 1.5 times in link rate.

## Against 0.2.0

`docs/performance.md` has both commits side by side, alternating, with three runs each. On one machine the candidate was
`d29a513`, and on 16 machines `08edaf8`. The scheduler commits after those change only what happens after a fault.

- Only control (5.4 s to 1.16 s) and large-objects (13.7 s to 11.0 s) improve beyond the range of the runs on one machine.
  Joint, independent and shuffle overlap there, because the shared disk or the links limit both commits.
- On 16 machines, joint went from 37.9 s to 30.2 s and shuffle from 42.0 s to 37.6 s, in medians.
- The peers are faster than we had recorded, on an idle machine and with their best settings: Ray runs control in 4.4 s, not
  6.9 s, so the lead is 3.8 times and not 6.3.
- A repeat with the final commit, `e18859f`, and seeds 51 to 53 agrees. Baseline against final, in seconds: control 3.7, 12.1,
  5.5 against 1.16, 1.01, 1.05; joint over loopback 3.8, 5.3, 5.5 against 4.3, 5.1, 5.2; and over links 9.0, 11.2, 10.3 against
  9.3, 9.5, 10.6.
- The other shapes, the broadcast and the full campaign were not run again.

## 0.3.0 against 0.2.0

On one machine with 32 cores, alternating, with seeds 211 to 213, in seconds. The arguments are those of docs/performance.md.

| Workload | 0.3.0 | 0.2.0 | Baseline |
|---|---|---|---|
| control | 1.07, 1.10, 1.51 | 1.11, 1.16, 2.06 | 3.6, 5.3, 6.6 |
| joint over loopback | 2.8, 4.2, 5.0 | 4.1, 5.1, 6.8 | 4.2, 5.4, 6.8 |
| joint | 7.0, 8.1, 8.6 | 8.7, 10.3, 10.8 | 8.7, 10.5, 12.7 |
| independent | 6.8, 7.0, 8.7 | 7.8, 7.0, 9.3 | 7.5, 7.1, 7.6 |
| shuffle | 5.6, 5.8, 6.3 | 7.8, 8.8, 8.1 | 7.3, 9.0, 9.8 |
| full | 13.4, 14.7, 19.2 | 15.5, 18.4, 20.0 | 23.4, 22.1, 22.8 |
| fleet | 5.7, 5.1, 4.9 | 5.3, 4.9, 4.9 | 7.3, 6.7, 6.8 |
| tight-disks | 16.7, 18.0, 17.0 | 25.9, 24.7, 27.9 | |

The data port carried 2.1 to 3.0 GB/s, against 0.9 to 1.0.

## 0.4.0 against 0.3.0

The first comparison on one machine, of `549848a` with seeds 301 to 303, found four slower workloads:

| Workload | `549848a`, s | 0.3.0, s | Bytes moved per byte |
|---|---|---|---|
| full | 23.6, 24.0, 22.9 | 17.0, 16.7, 16.6 | 1.08 to 1.39 against 0.25 |
| joint over links | 11.2, 11.2, 10.5 | 9.5, 10.1, 9.5 | 0.41 against 0.39 |
| independent | 8.5, 7.8, 9.6 | 6.7, 7.7, 8.4 | 0.01 to 0.08 against 0.01 |
| control | 1.25, 1.56, 1.31 | 1.15, 1.28, 1.02 | 0.11 to 0.16 against 0.06 |

**The bytes of full.** A trace of the placement problems showed one-slot workers with 14 started attempts and up to 80 s of remaining
time, for tasks of 10 ms. Their commands had exited and waited for the shared disk. The planner took each for a straggler, and moved
most merges and calls, several times each. `9a633f4` assumes no overrun while a worker's started attempts exceed its slots. full then
moved 0.34 to 0.51 and took 1.18 instead of 1.41 times as long as 0.3.0. The simulator's suites `standard`, `random` and `slow` stayed
within 1%, and so did joint, compute and independent with zones over 16 seeds. It has a cost: 16 equal cohorts on 4 simulated workers
with disks of 5 MB/s moved 27 instead of 4 MB, and took 4% longer. A message for each exit would be exact, and was not tried.

**The rest.** `9a633f4` still took 1.26 times 0.3.0's time on control, 1.32 on independent, 1.17 on joint over links and 1.18 on
full. Each variant alternated with it and with 0.3.0:

| Variant | Workload | Variant, s | `9a633f4`, s | 0.3.0, s |
|---|---|---|---|---|
| No plans | joint over links | 11.3, 11.6, 15.9 | 10.9, 11.1, 16.5 | 8.9, 9.4, 15.7 |
| No plans | full | 17.8, 16.6, 27.3 | 16.5, 18.6, 31.1 | 15.7, 13.9, 27.5 |
| No plans | control, median of six | 1.19 | 1.33 | 1.15 |
| No moves that gain less than a report's delay | control, median of six | 1.39 | 1.33 | 1.15 |
| No page cache limit | independent | 5.2, 9.5, 8.7 | 7.7, 7.0, 7.5 | 5.4, 7.2, 7.9 |
| No page cache limit | joint over links | 10.5, 10.6 | 10.0, 11.5 | 7.9, 8.8 |

So the plans explain control. With `--no-sync`, joint and independent were as fast as on 0.3.0. We drew two wrong conclusions from
such times: that the page cache limit was harmless, and then, from four seeds without early copies, that those explained joint and
independent. A shared disk varies too much for that. The disk's counters and the workers' peaks vary little, and showed two causes:

| Workloads | Evidence | Cause |
|---|---|---|
| independent, joint | 1.4 to 6.1 GB were read back from the disk. A machine without free page reporting showed no loss | [Evictions in a job's first second](page-cache.md#the-first-second-of-a-job) |
| full | The fullest disk held 2.3 to 2.7 times as much as on 0.3.0 | [Early reports without a limit](early-copies.md#a-limit-on-early-reports) |
