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
