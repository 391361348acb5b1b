# Homes follow from the replicas

## Problem

Homes are not journaled. After a restart or a failover, every pending task of a half-finished group was claimed again by whichever
worker came first, and its inputs followed it. On a prototype of 0.5.0 with 2 million tasks, one restart caused 3 million transfers
and grew the stored data from 14 to 34 TB. The same happened without any fault whenever `review_groups` split open groups again: in
one run with 4,000 workers, 2,700 of them then idled for 3 s.

## Method

The figures come from a throwaway driver: the scheduler's state machine in one thread with fake workers that speak the protocol, on a
virtual clock. Counts are deterministic. The job is the `full` graph at a fifth of its size, 40,000 tasks of 0.5 s on 80 workers.

## Options

| Option | Transfers of the whole job with a restart at 30, 45 and 100 s | Without a restart |
|---|---|--:|
| Claims as before | 340,000, 328,000, 333,000 | 316,000 |
| A task goes to the worker with half of its *known* inputs | 514,000, 477,000, 400,000 | 334,000 |
| Likewise, if that is a fifth of *all* its inputs (chosen) | 336,000, 337,000, 334,000 | 334,000 |

The first row ran before groups had waves, which add the 18,000 transfers in the last column. So a restart added 3.7 to 7.5% to
the transfers of the whole job, and now adds 0.2 to 0.8%. With 400 workers, the old claims caused 567,000 transfers in the first 75 s
against 349,000.

- **The second row was a wrong guess.** Before the first estimates, every group has run one or two aligners. Their outputs were the
  only known inputs of some merges, whose other producers then followed, and so on: two finished tasks drew 40% of a group to their workers.
  All groups were then open at once, the disks filled, and the job took 10% longer than with no recovery at all.
- **Journaling the homes** would be exact, but the planner moves one to two tasks per task that runs. It would also not help a group that
  is split again.
- **Recovering a group at its first claim** was not built. A worker whose data is in a late group would claim the rest of an early one
  first. So a job accepts no claim until all its groups are done, while recovered tasks already run.

## Other changes

- Tasks waited for an eighth of a lease after a restart, which thousands of workers exceed. They now wait until no worker has returned
  for that long.
- A worker gets at most 1.5 parts of a group, so one finished task with a thousand consumers does not draw them all.
- A claim costs as much as hundreds of assignments, and both shared one list of workers. Workers with runnable tasks now get a second
  budget. When 2,000 workers joined 2,000, at most 33 of the old ones were idle in any sample, against 9 to 34 before the join.

## On the real scheduler

`measure_scheduler.py no-event mass-restart --scale 0.2`, once each on a busy machine. The rate before the event is 160 tasks per second.

| | Sent in the next 75 s | Slowest 5 s | `recovery_s` |
|---|--:|--:|--:|
| Restart, before these changes and the waves | 878 GB | 156 | 0 |
| Restart | 556 GB | 127 | 33 |
| No event | 550 GB | 140 | 15 |

The rate now dips while the first groups merge, also without an event. The driver shows a smaller dip, to 149, before groups that are split
again recover their homes, and to 147 with that. Its cause is unknown: the model of risk and the price of bytes arrived in the same interval.

In the simulator, the `standard` and `losses` suites take 0.99 to 1.00 of their earlier time. The 126 cases of `disks` take 1.008 in the
geometric mean, and single ones 0.46 to 1.32.

## What is left

A cohort of which less than a fifth has run is claimed anew, so its first outputs move. A worker that loses its connection gives up its
queued tasks at once, even if it returns a second later.
