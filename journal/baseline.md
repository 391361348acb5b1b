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
