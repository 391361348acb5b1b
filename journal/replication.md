# Cost-aware replication

[One model of risk](risk-model.md) has replaced this rule.

## Problem

Inputs are deleted as soon as their consumers commit, so one lost late output reruns a whole batch. The goal, for 400
workers over 8 hours with objects of 20 to 500 MB and 2% of the workers lost per hour: at most 3% of the work is reruns,
for at most 15% more bytes moved. All figures here are simulated.

## The rule

As in ski rental: copy an object once its accumulated loss risk, multiplied by its recompute time, equals the time of one
copy. Short-lived objects are never copied, and no lifetime has to be predicted.

## Result

```sh
bench/generate_campaign.py --program synthetic_task --cohorts 5000 --outputs-per-region 2 --batch-size 25 \
  --min-bytes 20000000 --max-bytes 500000000 --panel-bytes 500000000 --sleep-ms 44000 > fleet.jsonl
build/handoff_simulator performance fleet.jsonl --workers 400 --disk-limit 150GiB --chunk-size 64MB --loss-rate 0.02 \
  --replication cost-aware --seed 1
```

At 58bd3be, with links of 100 MB/s; a lost worker is replaced after 60 s.

| Policy | Losses | Makespan | Rerun work | Bytes moved per byte written |
|---|---|---|---|---|
| None, without losses | 0 | 29,264 s | 0 | 0.649 |
| **Cost-aware**, seeds 1, 2, 3 | 67, 67, 79 | 29,973, 29,921, 30,029 s | 1.6, 1.5, 1.6% | 0.714, 0.717, 0.718 |
| None | | Unfinished at 100,000 s | 277,102 reruns by 98,583 s | 1.26 by then |
| Everything | | Stopped at 24,038 s, with 78% of the tasks finished | 5,484 reruns by then | 1.07 by then |

Cost-aware replication meets the goal even against the run without losses: 10 to 11% more bytes. The first version of
the rule, with an earlier placement, had 4.0% rerun work and moved 0.882.

Without replication the job does not converge: every batch's outputs wait for one global barrier, and between 92% and
98% finished, losses undo work as fast as it is redone. Replicating everything was stopped because of its wall time, half
of it in the search for a worker with room, which is retried twice a second for each object.

All three finish on the smaller model of the next section (seed 1, at acd3ade):

| Policy | Makespan | Rerun work | Bytes moved per byte written |
|---|---|---|---|
| None | 4,934 s | 32.5% | 0.872 |
| **Cost-aware** | 2,917 s | 1.5% | 0.689 |
| Everything | 3,081 s | 3.2% | 1.535 |

Replicating everything reruns more there, probably because its copies compete for the same 80% of each disk.

## Steps

Tuned on a smaller model: 100 workers, 1,250 cohorts, a tenth of the sizes and durations, and ten times the loss rate.
Without losses or copies it moves 0.61. Each row adds to the last; the figures are for seeds 1, 2 and 3, or 1 and 2.
Placement changed between some of the rows too.

| Change | Rerun work, % | Bytes moved |
|---|---|---|
| First version | 4.0, 6.0, 3.5 | 0.76, 0.77, 0.76 |
| Count the ancestors behind an input that has a copy. Both copies are deleted when its consumer commits | 2.5, 4.3, 2.2 | 0.75, 0.76, 0.74 |
| Integrate an estimated loss rate. The risk had jumped at each loss, so copies came in a burst just after it, and newer objects had none at the next | 1.0, 1.3, 6.3 | 0.74, 0.74, 0.77 |
| Divide the recompute time among a task's outputs, since the rerun is avoided only if all have a copy | 1.6, 1.9 | 0.72, 0.68 |
| Add the transfer of a rerun's outputs to its cost | 1.3, 2.7 | 0.70, 0.68 |

The last step is for short tasks: on the workload of the next section it cut repeated work from 9-12% to 6-8%. The 6.3%
was not investigated; the small model keeps the 12 s loss timeout, so a double loss is ten times likelier in it.

The first guess was that the price of a copy needed tuning. It did not: after the second row, factors of 0.1, 0.3, 1, 2
and 4 on that price gave 1.4, 1.7, 2.5, 2.0 and 2.9% for 1.11, 0.90, 0.75, 0.71 and 0.70 (seed 1), and seed 2 stayed above
4% at each of the last three. The estimates were wrong, not the threshold. The final rule has no factor.

## Short tasks, many losses and a scheduler crash

50,000 tasks of 1 to 20 MB on 100 uneven workers (`--max-link-ratio 1.5 --max-speed-ratio 2 --loss-rate 1.6
--returning-share 0.3 --replacement-s 20 --scheduler-crash-s 100`). Without faults it takes 267 to 278 s, depending on the
commit. The goal is at most 25% more. Replication turned out not to be the limit:

| Change | Makespan, seeds 1, 2, 3 |
|---|---|
| The final replication rule | 351, 361, 466 s |
| Steal past a task that is not worth moving. One rerun at the end of a queue had pinned up to 48 tasks on one worker for 100 s | 397, 363, 343 s |
| Journal the parts of the plan. A restart had partitioned started groups again, blind to where their data lay | 309, 316, 293 s |

The crash alone, with an outage of 5 s, took the job from 267 to 315 s before the last change. With it, the job takes 272 s.

## On real processes

Joint at `--scale 8 --size-scale 0.05` on 8 workers with 100 MB/s links and `--lease 2s`, with one worker killed after 6 s.
One run each, all three at once.

| Policy | Seconds | Bytes moved per byte written | Reruns of 5,378 tasks |
|---|--:|--:|--:|
| None | 11.7 | 0.002 | 446 |
| Cost-aware | 10.5 | 0.014 | 447 |
| All | 10.5 | 0.655 | 18 |

The cost-aware policy did not help here: it expects 2% of the workers to be lost per hour until it has seen a loss, and
this was the first. `full-campaign.md` has the run on 400 machines, where 16% were lost in 400 s and reruns took 9.4% of
the task time for 10% more bytes moved.

## Absent holders of what cannot be remade

In a chaos run on 7 workers, 4 of 24 jobs lost both copies of an input. In the two that were traced, the holders died 1.3
and 2.4 leases apart, and the survivor was idle in between. A silent holder counted until it was declared lost, and no copy
started during the grace period after a scheduler restart. Now a further copy starts as soon as a holder is absent, and a
fifth of a lease into the grace period. It evicts nothing, because the holder usually returns.
