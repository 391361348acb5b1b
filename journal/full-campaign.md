# The full campaign on real machines

## Every run

One-core machines with `--disk-limit 6GiB`. Each run was verified. The job has 12.5 cohorts per worker, except on 999
workers, which ran the job for 400.

| Workers | Code | Conditions | Seconds | Moved per byte | Scheduler CPU, s |
|--:|---|---|--:|--:|--:|
| 16 | Before the changes of `work-stealing.md` | | 364 | 0.54 | 17 |
| 100 | The same | | 375 | 0.56 | 54 |
| 100 | Baseline, `b80b38d` | | 539 | 0.58 | 85 |
| 400 | Before the changes of `work-stealing.md` | | 492 | 0.57 | 141 |
| 400 | `37a0c0b` | | 402 | 0.58 | 139 |
| 400 | `37a0c0b` | 16% lost, one scheduler power loss | 498 | 0.63 | |
| 999 | `1e71824` | 42 workers joined late, 2 machines failed | 221 | 0.64 | 141 |

The baseline was not run on more than 100 machines.

- **The first run on 400 had a tail of 130 s** in which 2% of the tasks ran. One worker had received 1.9 GB where the others
  had up to 24 GB, so a very slow machine is the likely cause. The next run, with stragglers routed around, had no such
  tail.
- **Losses cost 24%**, of which the missing capacity explains about 5%. Reruns were 9.4% of the task time. The workers
  were killed with SIGKILL, so this run did not test their syncs; `fault-tests.md` does. The scheduler restored its state in
  1.8 s. The 42 workers that stayed away held 166 GB, and had deleted all of it 8 s after they were started again.
- **On 999 workers** the cancel stalled the event loop for 155 ms. The 42 late workers were a mistake in the set-up: they
  had joined the previous scheduler, and the new one refused them, as it should, until they were reset.

## What did not help

Five clusters of 16 ran two batches each, first unchanged and then with one change. Workers were 80 to 100% busy.

| Change | Unchanged, s | Changed, s |
|---|--:|--:|
| Transfer window of 96 MB instead of 32 MB | 125 | 94 |
| `POSIX_FADV_WILLNEED` before sending | 135 | 126 |
| Chunks of 256 KiB and `fallocate` | 99 | 90 |
| All three | 101 | 130 |
| None | 99 | 96 |

The times fall into two sets, whatever the change: 90 to 101 s with 0.56 bytes moved per byte, and 125 to 135 s with 0.62
to 0.68. So none of the changes was kept, and the experiment found another fault: the plan was made from a single size
sample and sometimes had 11 parts per batch instead of 8. It now waits for 12 samples.

A profile shows why tuning the data port gains little. Of the busy time, 30% is the tasks, 24% the data port, 23% the
machines' tunnel and 15% hashing and syncing. Across those, 23% is the first touch of memory pages, which the host has
to supply.

## Baseline against the later code

Alternating on an idle 32-core machine, 8 workers with 2 CPUs each:

| Workload | Baseline, s | `2596262`, s |
|---|---|---|
| control | 4.64, 10.14, 7.02 | 1.08, 1.20, 1.09 |
| joint, 5 GB | 3.91, 4.81, 5.83 | 4.20, 4.87, 5.51 |
| The same without sync and encryption | 1.04, 1.69, 1.95 | 0.89, 0.88, 0.88 |

On 16 machines the later code moves 10% fewer bytes than the baseline on joint and shuffle, and its times are within the
noise of the baseline's.

## Version 0.3.0

| Workers | Code | Conditions | Seconds | Mean busy seconds | Read from disk per worker, GB |
|--:|---|---|--:|--:|--:|
| 100 | `55a5a1d` | | 401 | 371 | 48 |
| 100 | 0.2.0 | The same machines, next | 418 | 347 | 11 |
| 100 | `55a5a1d` | The same machines, last | 372 | 338 | 53 |
| 400 | `2e5553c` | Three schedulers | 431 | | |
| 400 | `2e5553c` | Three schedulers; 16% and the leader's machine lost | 527 | | |
| 400 | `a52f71c` | Three schedulers, other machines | 463 | | |
| 400 | `a52f71c` | The same; 16% and the leader's machine lost. Throughput was below half for 75 s after the failover | 531 | | |

- **The goal of 1.5 times 0.2.0's speed is missed: 1.08.** The cores are the limit, and their busy time did not fall. The data
  port saves 20 CPU seconds per worker, and the worker's other threads take 12 to 17 more. What gain there is comes from an even load.
- The 431 s on 400 workers are more than the earlier 402 s. The machines differed, so this does not say whether the three
  schedulers or the policy cost anything. Fewer than 200 tasks ran in the last 40 s.
- After the failover at 4m14s, all workers were active within 1.4 s of the election. But for the next 90 s the job finished
  about 180 tasks per second instead of 500. A likely cause is that homes are not journaled, so the new leader plans the open
  groups anew. It was not traced.
- In the simulator, 400 workers went from 440 s (`ff383af`) to 508 s (`7fa00be`), one run each, with a long tail. Fifty workers
  did not show it. The cause was at the start instead, a slow broadcast (`cost-model.md`).

`balancing.cc` by itself, on 16 machines, alternating:

| Workload | With it | Without it | 0.2.0 |
|---|---|---|---|
| joint, seeds 91 to 94 | 36.7, 29.9, 26.0, 35.0 | 35.2, 32.8, 36.5, 30.3 | 30.5, 27.6, 28.9, 29.7 |
| shuffle, seeds 91 to 93 | 28.1, 28.8, 29.5 | 30.8, 29.4, 33.3 | 30.8, 32.3, 33.0 |

The disk reads suggested that the page cache evictions made joint slower than 0.2.0 there. That guess was wrong:

| joint, seeds 95 to 99 | Seconds | Mean busy seconds |
|---|---|--:|
| Unchanged | 29.7, 25.0, 28.4, 25.2, 28.9 | 22.2 |
| With 0.2.0's growth of the cache limit | 28.6, 27.6, 25.9, 28.1, 26.7 | 22.3 |
| Without evictions | 34.0, 34.4, 32.7, 31.7, 31.1 | 25.4 |
| 0.2.0 | 25.3, 27.5, 24.8, 33.1, 31.5 | 20.9 |

## Fleet on one machine

`fleet --workers 8 --link-rate 100` is the one standard workload that is slower than on 0.2.0 on one machine. The versions
alternated on seeds 211 to 219; the first three ran `cf4a98e` and the others `1823cae`.

| | 211 | 212 | 213 | 214 | 215 | 216 | 217 | 218 | 219 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 5.70 | 5.07 | 4.92 | 5.23 | 4.96 | 4.97 | 6.14 | 5.81 | 5.46 |
| Seconds, 0.2.0 | 5.27 | 4.91 | 4.86 | 5.17 | 5.01 | 4.15 | 4.81 | 5.89 | 5.27 |
| Moved per byte | 0.47 | 0.40 | 0.38 | 0.40 | 0.39 | 0.38 | 0.46 | 0.41 | 0.44 |
| Moved per byte, 0.2.0 | 0.43 | 0.39 | 0.35 | 0.41 | 0.40 | 0.35 | 0.42 | 0.42 | 0.42 |

The total is 6% longer. The three seeds with the largest gaps moved 9% more bytes, so placement is the likely cause. It was
not traced.
