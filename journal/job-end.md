# The end of a job

## Problem

On every night of `bench/run_fleet.py`, 7 to 10% of the CPUs' time was the idle tail, more than losses repeated. Figures are simulated makespans over the
bound, as means of seeds 1 to 3 unless others are named. Differences under 0.005 are noise, and with faults those under 0.015.

## What the tail consists of

Every task precedes the global model, and every filter follows it. So the panel, the model and the longest filter run alone under any schedule. The other rows
are from a list scheduler on one pool of 480 CPUs with free transfers, as means of 12 seeds.

| Schedule | Ratio |
|---|--:|
| Lower bound: all work, plus those three tasks. By seed, 1.028 to 1.051 | 1.041 |
| Longest remaining path first, with each task's true run time known beforehand | 1.048 |
| Longest remaining path first, with the means of the steps. It keeps all batches open | 1.080 |
| The serial order | 1.118 |
| The earlier rule: the serial order, and paths start early by a margin of 2, 4 or 8 | 1.102, 1.097, 1.085 |
| **That with a margin of 2 or 4, and all joint calls last** | 1.082 |
| Only the joint calls of the last seven batches last | 1.089 |
| The last calls in the order of their joint calls, instead of by cohort | No gain |

The night's run times are independent draws, so nothing can predict which joint call takes 1,400 s instead of 630. Hence about 1.08 is the limit, not the bound.

The chains that ended the simulated nights showed four faults:

1. **Nothing was left to run beside the last path.** The joint calls of seven batches had ended hours before. Together, all joint calls could fill the cluster for 750 s.
2. **Ranks were taken for times.** A task's priority was the lower of its rank and the latest position at which its path could start. But several batches run at once,
   and a worker that was behind ran calls of batch 7 for 1,500 s while ready merges of batch 10 waited. Those merges then ended the job.
3. **No plan helped that worker**, because moving a merge's 2 GB cost far more than the merge, at the raised [price of bytes](waves-and-bytes.md#the-price-of-bytes).
4. With time limits, **a last task started on a worker that outlasted only its mean.** In one night, a joint call of 1,541 s got a worker with 1,034 s left.

## Changes

[The rules](placement.md#the-rules-and-constants-of-060) are listed with the other steps of placement.

| `steady` | Ratio | Moved per byte | Peak on disk, TB |
|---|--:|--:|--:|
| Before | 1.107 | 0.69 | 4.2 |
| Backfill alone | 1.099 | 0.70 | 4.8 |
| Overdue paths first, alone | 1.098 | 0.67 | 4.6 |
| The falling price of bytes alone | 1.106 | 0.75 | 4.2 |
| The first two | 1.092 | 0.68 | 5.0 |
| **All three** | 1.088 | 0.74 | 5.2 |
| All three, with a margin of 3 | 1.089 | 0.73 | 4.5 |
| All three, with a margin of 2 | 1.094 | 0.76 | 3.8 |

Together they took `notice` from 1.130 to 1.105 and `spot` from 1.141 to 1.122, with the same bytes, and with peaks of 7.9 and 9.0 TB instead of 6.4 and 7.9. A margin of 3 gave 1.118
and 1.121, and the old peaks. These runs measured the job's progress in tasks. The product measures it in CPU time, which gave 1.091, 1.114 and 1.118.

For the fourth fault, a task whose remaining path exceeds the time for all open work needs a worker that outlasts its estimate by three standard deviations, if there is one.
On six seeds, that took `staggered` from 1.122 to 1.107, and its worst seed from 1.178 to 1.136. Three of the six earlier runs were of an older commit.

The first three changes left other jobs as they were. Makespans over those without them:

| Suite | Cases | Geometric mean | Range |
|---|--:|--:|---|
| Random pipelines of up to 3,000 tasks, whose run times are uneven | 50 | 1.002 | 0.93 to 1.11 |
| Nextflow, Montage, BLAST and BWA traces | 42 | 1.000 | 0.90 to 1.06 |
| `shapes`; the best is `stragglers` | 13 | 0.995 | 0.93 to 1.02 |
| `standard` | 12 | 1.009 | 0.98 to 1.04 |
| Its `joint`, `independent` and `fleet`, with 16 seeds instead of 2 | 3 | 1.003 | 1.00 to 1.01 |
| `full` on 25 workers, with the other changes of that time | 4 | 1.005 | 0.98 to 1.03 |

Backfill selects nothing where links are the limit, because holding the inputs costs more than it gains. A step with no finished task does not wait, so a bug in it
shows early. Selecting only by the level would have kept the joint step's first failure for the last hour.

## What lost

| Design | Result |
|---|---|
| A tenth of the price of bytes once no task is unclaimed | As good on the night: 1.091 beside backfill. But a job of one wave has no unclaimed task, and would lose the price altogether |
| Remaining paths from the steps' means, without the regression's factors | 1.100 against 1.099. The guess had been that their noise mixed the steps |
| Six times the planner's weight for the last tasks of a step | 1.096 against 1.099, within the noise. Not tried beside the overdue rule |
| Narrow tasks may always overtake a task that collects 4 of 16 slots | 1.109 against 1.091 |
| Narrow tasks wait until they make 8 waves instead of 3, so that fewer slots idle while they end | Idle slots fell from 1.3 to 0.9%, and the tail rose by as much. On four seeds, 1.089, 1.113 and 1.130 for `steady`, `notice` and `spot`, against 1.090, 1.117 and 1.130, with more bytes under faults |

## Result

These seeds decided nothing, except that `staggered` with seeds 41 to 43 showed the fourth fault and was then run with seeds 51 to 53. The later runs include
other changes to the copies.

| Night, seeds 41 to 43 | Before | After | Goal | Moved per byte, before and after | Peak, TB |
|---|---|---|--:|---|---|
| `steady` | 1.101, 1.091, 1.110 | 1.074, 1.089, 1.099 | 1.10 | 0.69, 0.74 | 4.1, 5.4 |
| `notice` | 1.133, 1.162, 1.138 | 1.112, 1.152, 1.116 | 1.12 | 2.5, 2.3 | 7.0, 7.7 |
| `spot` | 1.145, 1.163, 1.166 | 1.140, 1.136, 1.179 | 1.15 | 3.5, 3.5 | 8.1, 9.6 |
| `staggered`, seeds 51 to 53 | 1.108, 1.118, 1.128 | 1.101, 1.088, 1.108 | 1.12 | 2.9, 3.1 | 7.9, 10.3 |

These simulated medians meet the goals, and two single nights do not. In that of `notice`, a joint call of 1,163 s was lost after 1,073 s, when the rest of the cluster was nearly idle. No order prevents that,
and backfill makes it likelier, since more long tasks run last. The cost in disk space matters under faults: on disks that are three quarters full, second copies are refused.

## Real processes

Each pair ran side by side on a machine with a load of 65 to 120, the last two pairs at the same time. All results were verified. The build lacked the rule for time limits.

| Night | 0.5.0 | After | Simulated | Moved per byte: 0.5.0, and after |
|---|--:|--:|--:|---|
| `steady`, seed 41 | 1.108 | 1.095 | 1.074 | 0.72, 0.55 |
| `steady`, seed 42 | 1.150 | 1.123 | 1.089 | 1.08, 0.54 |
| `notice`, seed 41 | 1.174 | 1.145 | 1.112 | 2.29, 2.99 |

**Two of the three miss their goals**, and all are 2 to 3.5% behind the simulator. The tasks' logs of an earlier run explain 0.7%: a slot stays empty for 16 ms on average between two
tasks, which at 120 times the speed stands for 2 s. The rest was not traced. That run, with seed 2 and the earlier policy, took 1.106 against the simulator's 1.114. It suggested that the
gap came from comparing different seeds, which was a wrong guess.

## The simulator's time

A profile of `spot` showed a tenth of the time in the system's allocator, and more than that in the tree lookups of the workers' disk scans. The simulator now uses the
product's allocator, and a scan is one merge of two sorted lists. Neither changes a decision. With the changes above, three nights of `spot` took 73, 73 and 55 CPU seconds
instead of 93, 98 and 68, and `steady` 28 instead of 41, on a machine with a load of about 100. So `spot` still misses the goal of a minute there. `staggered` takes
about 130 s, nearly half of it in the planner's search.

## The standard workloads on real processes

Seeds 301 to 305 alternated with 0.5.0 on 32 cores, and 0.5.0 ran first. The host withheld more CPU time from the new code, 51 s against 18 s in all. Every run was verified.

| `run_benchmark.py`, seconds | Now | 0.5.0 | Ratio of medians |
|---|---|---|--:|
| `control --workers 8` | 1.23, 1.34, 1.62, 1.35, 1.20 | 1.27, 1.20, 2.08, 1.25, 1.26 | **1.06** |
| `joint --link-rate 100` | 7.5, 8.9, 8.7, 8.1, 9.2 | 7.4, 8.1, 8.0, 7.5, 8.2 | **1.09** |
| `full --link-rate 100` | 14.8, 17.1, 16.0, 17.2, 13.7 | 13.4, 14.4, 15.1, 15.0, 13.7 | **1.11** |
| `large-objects --link-rate 100` | 8.1, 11.5, 9.3, 11.7, 9.0 | 8.2, 11.0, 9.8, 12.1, 9.1 | 0.95 |
| `fleet --workers 8 --link-rate 100` | 4.1, 4.6, 3.8, 4.5, 4.5 | 4.1, 4.9, 3.9, 4.5, 3.5 | **1.11** |

Four exceed the limit of 1.03, and `joint` and `full` were slower with every seed. `full` also moved more, 0.29 bytes per byte against 0.24 by the medians. The simulator shows none of this,
and the change that causes it has not been looked for.
