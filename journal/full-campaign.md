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

## Version 0.4.0

One-core workers with `--disk-limit 6GiB`, three schedulers and seed 61. Each row is one run.

| Workers | Code | Job for | Conditions | Seconds | Mean busy seconds | Moved per byte | Verified |
|--:|---|--:|---|--:|--:|--:|---|
| 100 | `0a5ae17` | 50 | 8 workers and the leader's machine lost; 769 reruns. Worker directories on the disk that emulates power losses | 186 | 159 | 0.60 | Yes |
| 56 | `0a5ae17` | 14 | | 92 | 67 | 0.57 | Yes |
| 56 | 0.3.0 | 14 | The same machines | 95 | 79 | 0.59 | Yes |
| 400 | `9a633f4` | 400 | | 380 | 349 | 0.60 | Output lost |
| 390 | 0.3.0 | 400 | The same machines | 417 | 369 | 0.62 | Yes |
| 389 | `9a633f4` | 400 | The same; 56 more workers and the leader's machine lost | Cancelled after 438, at 96.6% | | | No |

**The goal of 0.75 is missed: 0.91, or 0.93 per worker.** The total CPU time fell by only 3%, and the cores are the limit.

- **The planner's gain shrinks with the cluster.** At 12.5 cohorts per worker the simulator moves 0.52, 0.54, 0.56 and 0.62 bytes per byte on
  16, 48, 100 and 400 workers, and takes 326, 317, 324 and 364 s. On 400, 31% of the moved bytes cross zones. The likely cause is that a plan covers
  only part of the workers, so that claims decide the layout. It was not traced. Second copies explain 0.02 on 48 workers and nothing on 100.
- **Zones were found exactly** on 56 machines: two of 28, against a separate measurement of all pairs.
- **A full disk made a tail of 20 s** on 56 workers. One worker had started three cohorts and had space to finish none, while the others idled. The
  simulator shows it too: 93.8 s for 83.2 busy seconds over eight seeds. Counting such a worker as blocked while it sends gave 93.6 s,
  claims without overcommitment 95.0 s, and `e59cf58` 96.2 s. None helps.
- **The failover** came after 98 s. The new leader restored its state in 0.73 s and had one turn of 167 ms. The p99 wait of the tasks that started from 90 to
  150 s was 96 to 112 s, against 93 s over that run and 82 s without faults. The leader's memory peaked at 1,048 MiB, with the
  graphs of two jobs.
- The 64 lost workers held 238 GB, and 63 had deleted it within 4 s of their restart. The machine of the last took minutes to start the worker, which was then done in 2 s.

### Mistakes in the hold on 400 machines

- The start script copied the access file while workers read it, so 10 workers of 0.3.0 and 3 of the run with faults never started. The script
  then waited 40 s for them, and the first 8 workers were killed before that job began.
- A deadline on the three runs, meant to bound the cost, cancelled the third with 6,821 tasks left. Nothing suggests a hang: tasks were still starting at the usual rate.
- The client's files exceeded the size that can be copied back, so its makespans and the first run's verification are lost. The times above are from the tasks' logs.
- The last scan had no timeout, and one stalled machine kept all 404 for six more minutes. The machines cost 248 core-hours, which exceeded
  the machine time that was left. So the third run was not repeated, and neither were the runs on 16 machines.

## The tables of 0.3.0

### Standard workloads

Workers with one core had `--disk-limit 6GiB`, and those with 8 cores `19GiB`. TaskVine 7.16.4 had its best known settings.
Each time is one run, in seconds. On joint and shuffle the two versions of handoff alternated on the same machines, and TaskVine
and plain TCP ran on another set of such machines. On fleet all three systems alternated, with an earlier build of 0.3.0.

| Workload | Workers x cores | Written | handoff | Version 0.2.0 | TaskVine | Speedup over TaskVine | Plain TCP |
|---|---|--:|---|---|---|--:|--:|
| joint | 16 x 1 | 41 GB | 37.0, 31.5, 28.4, 29.0 | 31.6, 30.1, 30.7, 29.1 | 70.9, 65.5, 67.9 | 2.2 | |
| shuffle | 16 x 1 | 20 GB | 31.2, 27.5, 23.7, 26.2 | 39.7, 36.3, 26.6, 27.0 | 40.7, 40.9, 39.3 | 1.5 | 16.5 |
| fleet | 8 x 8 | 100 GB | 82, 57, 54 | 79, 82, 74 | 173, 111, 113 | 2.0 | 35 |

The speedup compares medians. "Plain TCP" only moves as many bytes as handoff did, from every worker to every other: 1.35 GB
per worker for shuffle and 5.5 GB for fleet.

On one-core workers the core is the limit, and the slowest machine sets the end: on joint it is busy for 29 s and the average
one for 23 s, over half of that outside handoff and the tasks. Fleet waits for its slowest pairs of machines.

### Losing workers

Joint on 16 workers, of which 2 are lost after 10 s and not replaced, on an earlier build of 0.3.0:

| Conditions | Seeds | Seconds | On 14 workers without faults |
|---|---|---|---|
| The worker processes are killed | 92 to 94 | 37.2, 34.9, 37.8 | 33.4, 28.6, 32.1 |
| The machines are cut off and lose power | 92, 93 | 43.8, 39.0 | 34.3, 31.2 |

### Other pipelines

16 one-core workers. The lower bound is the tasks' own time divided by 16. The other two systems ran on other machines.

| Job, from `bench/` | Lower bound | handoff | Version 0.2.0 | TaskVine |
|---|--:|---|--:|--:|
| `generate_two_references.py --seed 71` | 15.0 | 18.3, 17.6, 18.6 | 18.1 | 27.2 |
| The same with `--genotype-reads-fasta` | 15.0 | 18.6, 17.9, 18.2 | over 100 | 27.3 |
| `generate_pipeline.py --seed 7935`: maps and a barrier | 14.3 | 17.0, 17.2, 17.0 | 17.3 | 25.6 |
| `generate_pipeline.py --seed 7839`: a shuffle and gathers | 12.8 | 25.5, 26.4, 26.5 | 25.8 | 36.0 |
| `generate_from_trace.py`: nf-core/sarek with 8 samples | 28.3 | 36.2, 36.4, 36.2 | 40.7 | 52.5 |

### The full campaign

`full` has 500 tasks and 30 GB of outputs per worker; for 400 workers, 199,802 tasks, 1.9 million objects and 12.2 TB.
The workers had one core and `--disk-limit 6GiB`. Each time is one run of `handoff run`, with seed 1.

| Workers | Schedulers | Conditions | Seconds | Bytes moved per byte | Reruns |
|--:|--:|---|---|--:|--:|
| 100 | 1 | No faults, on an earlier build of 0.3.0. Version 0.2.0 took 418 s between the two runs | 401, 372 | 0.59 | 0 |
| 400 | 3 | No faults | 463 | 0.59 | 0 |
| 400 | 3 | 64 workers and the leader's machine are lost | 531 | 0.61 | 11,544 |

Eight workers were lost every minute and not replaced. Half of them were killed, and the others were cut off and lost
power. Reruns were 8.9% of the task time. The other 336 workers were active at the end, and their disks held no job data
afterwards. On 100 workers the cores were busy for over 90% of the time.
