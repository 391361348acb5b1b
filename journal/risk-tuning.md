# Tuning the model of risk

## Problem

With [one model of risk](risk-model.md), `spot` took up to 1.22 times the bound, tasks of hours up to 1.96, and a night in three zones sent 0.6 to 0.7
bytes across them per byte written. The goals are 1.15, 1.5 and 0.2.

Figures are from the simulator. A ratio is the makespan over the bound on the capacity that was alive, and "moved" is per byte written. One seed of `spot`
differs by up to 0.04 between two similar policies, so repeated work is the better guide. Rows marked * include the planner's later order for the end of a job,
which alone gains about 0.015.

## Where the time went

In `spot` with seeds 21 to 26 (1.149), the tail took 8.1% of the capacity, reruns of finished tasks 1.9%, lost attempts 1.7% and other idle slots 1.3%. No copy
changes the last two. The worst seeds have several bursts in the last hour, which restart the longest joint calls. Nearly all moved bytes were copies of the aligners' outputs:
a second, often a third, and their repairs.

## Changes

| Change | Gain by itself | Bytes and disk |
|---|---|---|
| **The time at risk comes from the forecast**, not from the age. Young outputs had waited unprotected, and old ones got copies just before their last read | `spot`: repeated work from 3.6 to 2.7%. `zone`, with the next row: from 3.6 to 0.7% | `spot` as before; `steady` 0.70 instead of 0.68 moved; 0.76 instead of 0.68 across zones |
| **Probes on busy links do not count.** Replacement workers were probed during repairs, which showed zones with factors of up to 900 in a cluster without any | No false zone in 107 surveys; the same repeated work | `spot` 3.24 instead of 3.44 moved, and a peak of 8.2 instead of 8.7 TB |
| **Valuable copies go before task inputs.** They had waited 10 s on busy links | Half of `full` on 32 one-core workers with five lost: reruns from 12.2 to 9.9%, and 171 instead of 172 s | None |
| **The smaller outputs of a task get no copy alone.** That prevented no rerun | * `spot`: the same repeated work. `zone`: 5.4 instead of 4.3% | `three-zones` 0.89 instead of 1.09 moved, and 0.34 instead of 0.42 across zones; `spot` 3.21 instead of 3.30 |
| **Frequent losses lower the value from which a copy gets scarce disk space.** The later order opens 40% of the night at once, and the disks then refused second copies | * `spot`, seeds 21 to 24: reruns from 2.1 to 1.4% | A peak of 10.2 instead of 9.7 of 12 TB |
| **A zone's hazard is per campaign** | See [Zones](#zones) | |
| **Backups against the loss of a worker** | See [Tasks of hours](#tasks-of-hours) | |

Without faults, the suite `standard` took 0.98 to 1.02 times as long with the first two changes, and 1.00 to 1.01 with the others. Eight random pipelines with uneven samples, under the bursts
of `spot`, repeated 3.0 instead of 3.3% of their work (without the rule for disk space).

## Result

These seeds, 31 to 33, decided only against a doubled price across zones (see below).

| Night * | Ratio | Repeated, % of the capacity | Tail, % | Moved | Across zones | Peak, TB |
|---|---|--:|--:|--:|--:|--:|
| `spot` | 1.122, 1.155, 1.114 | 1.9 | 8.4 | 3.14 | | 9.7 |
| `zone` | 1.122, 1.140, 1.109 | 2.5 | 7.1 | 2.23 | 0.82 | 10.1 |
| `three-zones` | 1.082, 1.107, 1.073 | 0 | 6.8 | 0.98 | 0.46 | 5.9 |
| `steady` | 1.080, 1.097, 1.077 | 0 | 6.5 | 0.68 | | 5.5 |
| `notice` | 1.105, 1.122, 1.112 | 1.8 | 6.9 | 2.12 | | 7.7 |
| `biobank --store`, 750 cohorts | 1.063, 1.076, 1.064 | 2.0 | 3.1 | 2.30 | 0.76 | 9.3 |

On the nine seeds 31 to 39, `spot` took 1.127 against 1.142 before all changes, including the planner's. Two seeds exceed 1.15, with 1.151 and 1.155; before, one did, with 1.210. It repeats 2.2 instead of 2.9%,
moves 3.3 either way, and has a peak of 9.9 instead of 8.2 TB.

`biobank` has the faults of the five-day target in 13 hours on 30 workers, and meets its goals of 1.10 and 5%. It has 30,000 tasks instead of 2 million, so it says nothing about the scheduler's speed.

## Zones

The two goals conflict on this night. Each row has two or three of the seeds 1 to 3.

| Factor on the price of a copy across zones | Across zones in `three-zones` | `zone` | Repeated, % |
|---|--:|--:|--:|
| 1 | 0.76 | 1.106 | 0.7 |
| 2, with a hazard of 10% per campaign * | 0.49 | 1.125 | 2.9 |
| 3 | 0.41 | 1.154 | 4.1 |
| 3 * | 0.42 | 1.143 | 4.3 |
| 3, and no copies of smaller outputs alone * | 0.34 | 1.148 | 5.4 |
| 10 | 0.25 | 1.179 | 6.3 |
| 50 | 0.16 | 1.208 | 9.0 |

The last two rows are the design that protects only narrow cuts: merges and calls cross, and the aligners' outputs stay in their batch's zone. It fails because each aligner feeds about
20 calls all over its batch, so it reruns unless nearly all of those have finished. A lost zone then costs its open batches whole.

A factor of 2 with a hazard of 8% was the default for a short time. With seeds 31 to 33 it sent 0.34 across zones, and `zone` took 1.149, 1.150 and 1.140. But one verified run on real processes, on a busy
machine, took 1.193 with 606 reruns. So the default is a factor of 1, which leaves a margin. A longer campaign loses a smaller share with a zone, so the hazard is per campaign and has no minimum rate.

## Tasks of hours

The pipelines are those of `generate_pipeline.py` with at most 3,000 tasks and 30 workers, scaled so that a tenth of the tasks take an hour or more, up to four. They lose 20% of their workers per hour.

A throwaway list scheduler gave the limit. It knew every run time and every worker's speed, moved data for free and never lost any. Its figures are means of eight draws of the losses, and handoff's are one draw.
It is no proven bound.

| Seeds 1 to 12 | Mean ratio | Without losses | Pipelines over 1.5 |
|---|--:|--:|--:|
| handoff, before these changes | 1.47 | 1.17 | 4 |
| The list scheduler | 1.39 | 1.05 | 4 |
| That, with tasks packed onto few workers | 1.36 | | 4 |
| That, with up to two backups on idle slots | 1.28 | | 1 |

On these seeds the losses cost handoff no larger a factor than they cost that scheduler, and no placement reaches 1.5 on every pipeline. A task of four hours survives with a probability of 45%, and a step waits for
its unluckiest task. Only a concurrent attempt helps, and that needs `speculate`. Such a task now gets a backup if its worker's hazard until its end is 3% and a quarter of the workers have idle slots.
On eight of these seeds, `speculate` then gave 1.45 instead of 1.66, and 12 instead of 7% of the capacity went into further attempts.

The new seeds 31 to 42 show less. handoff took 1.50 by default and 1.41 with `speculate`, and the list scheduler 1.31. The runs with and without `speculate` had a lease of 60 s, which shortens the simulation.

| Seed | Default | `speculate` | Without losses | The list scheduler |
|---|--:|--:|--:|--:|
| 32 | 1.49 | 1.67 | | 1.52 |
| 35 | 3.00 | 1.67 | 1.37 | 1.60 |
| 39 | 2.54 | 2.45 | 2.04 | 2.15 |
| The other nine | 1.10 to 1.38 | 1.10 to 1.37 | | 1.10 to 1.26 |

The whole gain there is one pipeline, and four took 3 to 12% longer. A backup keeps its slots when other tasks become ready, which may be the cause; one draw cannot tell that from chance.

## What lost

| Design | Why |
|---|---|
| Three times the price of a copy, with a prior of 3% per burst | `spot` moved 2.97 instead of 3.44, but repeated 3.5 instead of 2.7%. Three bytes per byte are what 30% per hour costs where links are fast. On one-core machines, the job with five losses moves 0.56 |
| Waves of one path instead of three | `spot` moved 7% less in two comparisons, with the same repeated work. Two of eight random pipelines took 3 and 6% longer, and one 9% less |
| Such waves, limited to the size of a zone | 0.47 across zones and 1.136, which is close to the line of the table above |
| Third copies only on disks that stay 35% free | No fewer reruns, and the same peak |
| Backups from a hazard of 1%, and with any idle slot | 1.46 against 1.45 |

Packing long tasks onto few workers was not built, because it gains only 2% even in the list scheduler.

## The final policy on real processes

Seeds 301 to 303 alternated with 0.5.0 on 32 cores, which the five nights shared. Every finished run was verified. The host withheld CPU time from the new code's second run.

| Night | Now | 0.5.0 | Reruns now |
|---|---|---|---|
| `spot` | 1.117, 1.226, 1.223 | 1.521, unfinished at 1.73, 1.646 | 71, 506, 620 |
| `zone` | 1.136, 1.189, 1.146 | 1.324, 1.332, 1.314 | 361, 307, 436 |
| `notice` | 1.101, 1.147, 1.133 | 1.109, 1.116, 1.124 | 0 |
| `staggered` | 1.106, 1.152, 1.109 | 1.134, 1.150, 1.136 | 0 |
| `steady` | 1.086, 1.118, 1.079 | 1.108, 1.103, 1.086 | 0 |

`spot` and `notice` miss their goals. Before this tuning, three other seeds of `spot` took 1.16 to 1.20, so a regression is possible. It was not traced.

## The rules and constants of 0.6.0

While [space is scarce](final-tuning.md#copies-filled-the-disks-after-a-mass-loss), fewer copies are made and kept than below.

The core [protects](../docs/scheduler-core.md#protected-objects) input files and outputs with `rerun = "never"`. The policy makes any other copy when it
lowers the expected loss by more than its price: the time for which it takes a link, and up to 13 times that in a job whose links are the limit. It adds one at a time, up to six. `policy/copy_choice.cc` has the rule,
`model/risk_model.cc` the probabilities, and `policy/replication.cc` decides when to apply the rule again.

| Term | Estimate |
|---|---|
| Cost of a loss | The rerun of the producer and of its ancestors, plus the time for which the other workers would idle if the job is near its end. So a merge's small output is copied at its commit, and its large inputs late or never |
| Time at risk | Until the job's forecast has the last consumer end. While a consumer is pending, at least its run time plus a quarter of the object's age |
| Rate of losses | The higher of the last hour's and the last day's, apart for ephemeral workers. The minimum is 0.5% per worker and hour or 2% per campaign, whichever is more, and eight times that for ephemeral workers |
| Bursts | Each further machine multiplies the rate by the learned probability that it is lost in the same burst |
| Zones | A stated zone is lost with a probability of 8% per campaign, and each burst may be such a loss. A copy in another stated zone has 1.7 times the price |
| Time limits | A certain loss. A worker is **ending** in the last tenth of its time, or in four times the time that its link needs for its replicas. Its copies then count for nothing |

The outputs of one task are priced together, because the task reruns if any is lost. Only one that is 16 times smaller than their mean may get its copy first. A copy goes to a consumer's home if that is as good as another
worker. The outputs of an ending worker go to a **successor**, which has at least twice its remaining time, or else to the [store](../docs/storage.md#the-store), the
most valuable first. References, the outputs from which those of `rerun = "never"` descend, and results that have waited 3 s for a collector always get a second copy.
A copy needs a disk that stays a quarter free, unless the loss that it prevents costs 500 times the copy. That factor falls as the rate of losses rises above its minimum. Such a copy is not evicted either.
From 100 times, a copy is downloaded before the inputs of tasks.

A task's outputs are reviewed when one loses a replica, when a holder begins to be ending, and when the accumulated risk says that the next copy may pay.
The learned rates are journaled.
