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
