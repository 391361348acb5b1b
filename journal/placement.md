# Placement

## Problem

On a cluster the network is the limit. TaskVine places a task when its inputs exist and moves 1.5 bytes per byte
written on joint. We know the graph at submit, but not the sizes, the run times or which workers will survive.

## Design

A static schedule cannot survive unknown sizes and lost workers, and a greedy one cannot see that 15 aligners share 12
merges. So the plan is bound late: a group is partitioned only when a worker needs work, with the sizes learned so far,
and a part has no worker until one claims it. A lost worker's parts are simply claimed again.

## Trade-offs on 16 one-core machines

Joint, 41.5 GB written. Every run is listed and was verified. The machines are noisy: the same code took 29.9 and 34.8 s.

| Variant | Seconds | Moved per byte |
|---|---|---|
| Greedy: most input bytes (`--no-partitioning`) | 54.4 | 1.05 |
| Partitioned, early transfers always | 34.8, 29.9 | 0.44, 0.41 |
| The same with `--plaintext-data` | 27.8 | 0.42 |
| The same with `--no-sync` | 30.2 | 0.42 |
| The same with CUBIC instead of BBR | 31.0 | 0.42 |
| The same with the page cache limited to 0.9 GB | 31.3 | 0.41 |
| Partitioned, pull only (`--no-early-transfers`) | 27.5, 25.8 | 0.42, 0.42 |
| Early transfers only while a CPU is idle | 28.7, 34.8, 30.6 | 0.42, 0.44, 0.42 |
| And local consumers before downloads (chosen) | 27.1, 29.2 | 0.42, 0.45 |

- **Partitioning** is the one large gain: 2.5 times fewer bytes.
- **Push against pull.** We expected early transfers to hide the network behind the aligners. On one core they cannot:
  a moved byte costs CPU time, so the two add up, and the transfers delay the producers that other workers wait for. With
  spare CPUs they do overlap, so the worker reports whether its CPUs are saturated. The gain of that rule alone is
  within the noise.
- **Local consumers first.** Task logs showed merges that finished at 16, 19 and 27 s although their inputs were local
  at 10 s. They were queued by rank behind calls that needed downloads.
- **The page cache was a wrong guess.** A profile put 27% of the busy time in first touches of pages, which these
  virtual machines fault in from the host. Limiting the cache to recycle pages gained nothing on joint. That was one run, and
  `page-cache.md` later found a gain.

## What is left

A profile of one worker: tasks 31% of the busy time, the data port 28%, the machines' network tunnel 20%, hashing and
syncing 17%. Workers were busy for 16.6 to 28.8 s (mean 21.8) in a run of 30.6 s. The slowest machine needs about 1.5
times the CPU per moved byte, and its group waits for its uplink, which stealing cannot relieve. Parts weighted by
machine speed could approach the mean, which is 2.8 times TaskVine's speed. They were not built, because a part has no
worker when it is cut.

## In the simulator

`full` for 100 workers that differ by 2 times in CPU speed and 1.5 times in link rate; and a campaign whose batches are
as large as 6 disks ("tight"). Each row includes the ones above it.

| Change | full, s | Moved per byte | tight, s |
|---|--:|--:|--:|
| Baseline | 293 | 0.49 | 401 |
| Groups start strictly in order; one group is planned first when disks decide the part count; late groups split further | 290 | 0.52 | 507 |
| Late groups split 1.6 times further; the part budget leaves room for reservations | 261 | 0.55 | 319 |
| No lookahead for roots until their size is known | 271 | 0.55 | 168 |

- The baseline spent the last 70 s on a few groups. Stealing their calls did not help, since the holders' uplinks were
  the limit. Smaller parts at the end do, at the price of more bytes.
- On tight disks, each worker had run three aligners of three different groups before the first size was known. Those
  outputs pinned 30% of every disk for most of the job.
- Chains took 8.7 s against a critical path of 5.2 s, because lookahead put other chains between the steps of the longest
  one. Without lookahead next to a critical task it takes 6.6 s.

## Dropped: preemption

The first version resolved a disk deadlock by deleting the latest outputs and remaking them afterwards. The simulator's
checker pointed out that promise 3 forbids it. Groups now start in order and only where their peak fits, and a job that
still cannot go on fails with the numbers.

## The rules and constants of 0.6.0

| Step | Rule | File in `src/scheduler/policy` |
|---|---|---|
| Order | Jobs go by priority, then by fewest CPUs in use. Tasks go by the [serial order](../docs/scheduler-core.md), except that a task whose remaining path exceeds a quarter of the job's remaining time goes first, the longest path before the others. Ties keep the job file's order | `../model/job_model.cc` |
| Backfill | The tasks with the shortest remaining paths go last, as many as fit beside the longest of those paths. Their inputs may take a tenth of the disks, and moving them and the results a quarter of the time gained. A step waits only once one of its tasks has finished | `../model/backfill.cc` |
| Claim | A worker with a free slot takes the first ready task without a home, and becomes the home of its whole **part** | `parts.cc` |
| Split | A group has as few parts as keep the workers busy and fit their disks beside the references and the outputs that stay. It is split along the serial order at once. The partitioner improves that in the background, for up to 50,000 tasks | `part_count.cc`, `parts.cc` |
| Finish what is open | A long job runs its groups in **waves**, each group on more workers. A wave lasts until losing an output costs as much on average as moving it, and at least three times the longest path from its tasks | `part_count.cc` |
| Follow the data | Until a plan has moved it, a task goes to a worker on which it would download far less | `locality.cc` |
| Prefer a fast worker | A task that becomes ready moves to a faster idle worker, if that saves far more time than its transfers take | `locality.cc` |
| Plan | Pending tasks move as [the planner](../docs/architecture.md#the-planner) says | `planner.cc`, `problem_builder.cc` |
| Prefetch | An output goes to its consumers' homes before they are ready, once such a worker has no other work or its link is its limit. Until then the planner can move them for free. A worker that only waits for the scheduler starts none | `transfers.cc` |
| Assign | Short tasks are queued ahead on the worker. Tasks with resources go first, and none starts that a time limit would end. Near the job's end, that includes a run three standard deviations above the estimate. Only tasks that end in time overtake a wide one, and none takes the resource units that an earlier one waits for. A worker gets no further task while 8 MiB of its assignments have not started | `dispatch.cc` |
| Import | A worker starts or claims imports until the readers that wait for them, and its running tasks, fill its CPUs twice | `import_pacer.cc` |
| Make space | Tasks that add data leave headroom for those that free it, and space for as many earlier waiting tasks as the cluster runs at once. Redundant replicas go first, the one with the latest next use before the others. A copy whose loss would cost far more than the copy stays | `space.cc` |

After a restart, tasks wait until all workers are back, or none has returned for an eighth of a lease.
