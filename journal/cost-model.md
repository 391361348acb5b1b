# One cost model for placement

## Problem

0.2.0 had a rule for each slow case, and a job just past a rule's threshold ran many times slower. The clearest case:
`generate_two_references.py --genotype-reads-fasta` took 231 s at 40 MB/s for 15 s of work, because stealing charged a whole
reference to each single task. Groups also waited for their partition, which left 400 workers idle for a minute.

All figures below are simulated unless machines are named. Ratios are makespans over those of 0.2.0's scheduler in the
same simulator. The standard workloads use the machine presets.

## Design

A ready task without a home waits in one shared queue, and the worker that takes it claims its part. That replaced the
queues of unopened groups and unclaimed parts, the journaled parts, and the handling of absent workers: a lost worker's
tasks simply have no home. Stealing evaluates batches, so a shared input counts once, with no threshold.

| Removed | Replaced by | What the removal cost |
|---|---|---|
| Journaled parts | Claiming again after a restart | Not measured alone. `full` on 25 workers with losses and a restart: 0.97 |
| Windows and the storage simulation in the partitioner | One pass over the serial order that counts disks | disk-limited 1.22, tight-disks 0.89 |
| Three lanes per worker | Queues by demand, and by whether a task takes or frees space | Without the second distinction, merges waited 40 s behind an aligner that lacked space (fleet without costs 2.25, then 1.20, together with better export estimates) |
| The straggler state | Slowdown and link rate in the cost function, and `slow_workers.cc` | The `slow` suite is 1.07, and one case 2.9 |
| Fixed broadcast shapes | The source that delivers soonest | None: both broadcast shapes 1.00 |
| Prefetching only with idle CPUs | Always, unless space is scarce or a broadcast is passing | None. Without any prefetch, joint and fleet take 13% longer |
| The rule for consumers with up to four inputs | `find_better_home`, for any number | large-objects 1.23. Without it, fleet takes 20% longer |

The goal of a smaller scheduler was missed: 10,900 lines against 8,100. The policy and the model are 3,400 of them.

## What went wrong

The first version was within 3% of 0.2.0 on the tuned shapes that are bound by compute, and 12 times faster on the two
references. Wherever links are the limit it was far worse, and each cause was a wrong estimate that stealing amplified.

| Symptom | Cause | Change |
|---|---|---|
| joint did not end in 100 s | A progress report with no new bytes predicted an hour, and a rate was a stream's rate times the stream count. Estimates ranged from 22 to 300 MB/s on equal links | Rates are each end's own throughput |
| A random pipeline at 15.8, with 7,620 steals of 118 tasks | The victim was judged by its observed downloads and the thief by nominal ones. A congested source made every other worker look better | The same formula for both: 1.17 |
| `full` at 2.7, moving 2.0 bytes per byte | Three causes. Noise in the link rates looked like a gain. The depth-first order ran all aligners before any merge, which doubled the parts. Downloads were redirected before their first chunk arrived, and thieves that were busy sending counted as idle | 1.59 after the first two, 0.99 after the third |
| joint at 1.31, and 45 s against 25 s on real machines | Healthy workers lost their parts in the first second: the prior of 100 MB/s was taken as evidence, and run times vary tenfold beside transfers on one core | A link counts as slow only at 4.5 times below a measured rate; run times beside transfers count less: 1.00 |
| Mixed `cpus` at 1.61 times the bound | Each narrow successor broke up the slots that the next wide task needed | Narrow tasks start in batches: 1.08 |
| 44,000 second copies on tight disks | Copies took the headroom, were evicted and were made again | Only copies with a high value per byte use the headroom |

The lesson: a pairwise comparison of finish times has no potential function once a move adds work. The price of an added
byte went from 0.3 to 6 times its link time, and no workload lost more than the noise. On real machines, each steal that added bytes
to joint, shuffle or fleet made it slower.

## Tried without gain

- Splitting a lost worker's part further: 4% slower with twice the parts, 18% with eight times.
- A cap on the bytes of one batch, a price for the thief's own backlog, a larger weight for inputs that are still to be
  made, and leaving urgent shared tasks to fast workers: each within 2% on average.
- Uneven parts everywhere (45% instead of 3%): joint and fleet 10 to 13% slower. Only where workers claim further parts,
  `full` gains 1 to 5%, and that is kept.
- More parts towards the end of `full`: 0.93 to 1.11 over three seeds.
- A random search over 13 constants, with 5,700 runs: most moved no workload by over 5%. The imbalance and a part's
  share of a disk mattered most. The remaining losses are structural.

## Balancing the planned transfers

With claiming and stealing alone, placement was no faster than 0.2.0's on the main job: joint 1.02, shuffle 0.97, fleet 0.81,
`full` 0.93 to 0.97. joint ended with its slowest worker, and stealing came too late, because that worker had already prefetched
the inputs. `balancing.cc` moves pending tasks earlier. By itself, over six simulator seeds, it takes 8% off joint and shuffle,
adds 2% to fleet, and leaves random pipelines and traces alone. It costs 7% in the geometric mean of the slow-worker suite, and
up to 37% there. The guess that its moves used up the tasks' steal counts was wrong: a separate count gave only 1%. It stays,
because the main job comes first. Commit a3f1f90 is the design without it.

### Balancing by achieved traffic

The first balancer judged a worker by its link rate, which counts as typical within a factor of 4.5, and by the CPU time that it
reports per byte. So a link at half the rate kept all its downloads: 785 MB in `WorkersWithHalfTheLinkRateReceiveLess`, and now 250
to 350 MB. The balancer now uses the bytes per second that a worker achieved while it had many transfers.

| Measured | Gain |
|---|---|
| Simulated joint and shuffle, ten seeds | 2 and 3% |
| The same if workers report only a fifth of the transfers' CPU time | 9 and 10% |
| joint on 16 machines, six pairs | None beyond the noise: 29.3, 29.9, 28.7, 24.9, 27.1, 27.0 s before, and 28.1, 33.4, 26.6, 26.9, 25.3, 25.6 s after |

The guess that real workers report a fifth was wrong, because their figure includes waits for a CPU. Using the achieved traffic for
stealing too made the two references 9 to 15% slower, so the model keeps both estimates.

The balancer first ran only for a single job with at most 8,192 open tasks, to bound the turn. It now works in slices and has
neither limit. Two joint jobs at once take 12% less.

## Cliffs found on new seeds

| Case | Cause | Change, by itself |
|---|---|---|
| `full` on 400 workers idled for 90 s | The 20 MB panel travelled along a chain of hundreds of relays, each of which added a chunk of 8 MB. With chunks of 1 MB it took 3 s, so this was mostly the simulator's granularity, but any delay per relay has that effect | A new holder takes over a waiting download. Together with the next row, 461 to 420 s |
| Workers seemed to have 5 GB to download when they had 0.2 | The prefetches of a task that had left were dropped only at their turn | They are withdrawn at once: `full` on 50 workers 3% less |
| large-objects at 1.23 | A prefetch that had just begun counted as a local input, so the task waited for 309 MB instead of moving to them | Only received bytes count: 0.96 |
| A plain map, map and gather at 1.41 times its bound | Near the end every unclaimed part outranks the claimed tasks, so the first worker to look took three | Workers with more than the mean backlog leave such parts to others: 28% less |
| The same job stole nothing for 1,000 s | The price of a byte counted its CPU time six times, on top of the cost function | Twice, for the two ends: 18% less there, and 2% on 120 random pipelines with machine costs |
| A third of the workers idled beside 7,000 short BWA tasks | A search for a batch of 512 used the stealing budget of 0.2 s, and thieves took a few tasks from a peer instead | A search earns credit for each task that it moves (7% less), and also tries the longest queue (no gain beside the credit). Together 19% less |
| fleet without machine costs took up to 1.9 times as long on 5 of 9 seeds | Sizing parts by the space that they find set aside eight tasks per disk, which gave a batch more parts than workers | Not if the workers of its share have the space: as before on all nine |
| The last cohorts took 4 s split, and 2.3 s whole | A group was split by its share of the CPU time alone | It stays whole if the exchange would take longer. No standard workload changed |

Tried without gain:

- Giving a lost worker's part to the other workers of its group. It moved 8% fewer bytes, and joint with losses took 10% longer.
- Claiming no part ahead of a free CPU near the end: independent 3% less, stragglers 4% more.
- Relieving a worker whose time per byte is twice the typical one. The slow-worker suite took 7 to 13% less and one case half. But
  `full` took 2 to 6% more and one random pipeline 80% more, because healthy workers cross any such threshold.

## A second copy blocked an input

`full` with losses went from 527 to 5,024 s when cheap second copies lost their right to scarce disk space. A copy is requested at
the consumer's home with the producer's priority, so the consumer's later request did not replace it, and the input waited as a
copy until a stall. No small case showed it. Now a ready task's request always replaces a copy's, and a copy without space is
withdrawn: 508 s.

## What is left

joint moves 0.39 bytes per byte written, which four parts per batch force. `full` moves 0.56 because a batch needs seven disks.
Parts are not weighted by speed.

## The estimates of 0.6.0

| Estimate | Learned from |
|---|---|
| Run time and output sizes of a **class**: the tasks with the same array, settings and position in the graph | Finished attempts, and the elapsed time of running ones |
| A task's factor on its class's run time | A ridge regression on its axis values, its group, and its producers' run times and output sizes |
| A worker's slowdown | Its run times against their classes' means. A class that varies widely, a very short task and a single outlier count little |
| A worker's link rate, and the rate between two workers | Downloads. A rate within 4.5 times the typical one counts as typical |
| A worker's sustained link rate | The bytes that it sent and received while it had many transfers and idle CPU time |
| A worker's CPU time per byte | The busy time of the CPUs in its affinity mask, less that of its tasks. So it includes the kernel's share. It is not measured under a CPU quota |
| A disk's time per output byte | The time from a task's exit until its outputs are saved |
| [Loss rates and burst sizes](../docs/architecture.md#copies) | The workers that were lost, and those that were not |
