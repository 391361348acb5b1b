# One model of risk

## Problem

The [earlier rule](replication.md) assumed independent losses, stopped at two copies, and knew neither zones nor time limits. On the nights of
`bench/run_fleet.py`, release 0.5.0 took 1.39 to 2.13 times the bound under bursts, and 1.33 after the loss of a zone. With allocations that end together it
started from zero each time. Every loss counted against the running tasks, so pipelines with tasks of hours failed at 20% of the workers lost per hour.

All figures are simulated makespans over the bound on the capacity that was alive, unless they say otherwise. Most single changes were measured on one or two seeds.

[Later tuning](risk-tuning.md) replaced the time at risk and the prior for zones, and has newer figures.

## The rules

[Copies](../docs/architecture.md#copies) and [losses that count against a task](../docs/scheduler-core.md#losses-that-count-against-a-task) are in the docs. Three choices are not obvious:

- **A task is the unit.** It reruns if any output is lost, so its outputs are priced together and copied to one worker. There is one heap entry per task, and
  most tasks are never reviewed, because a lower bound from the commit shows that no copy can pay yet.
- **No lifetime is predicted.** The time at risk is the age plus one consumer's run time. A merge's output is thus copied within a tick of its commit, so the core need not keep its inputs for that.
- **Evidence uses the longest lost attempt.** Counting only the losses that are improbable by themselves would never fail a task that kills its machine after an hour.
  A limit on the count would fail long tasks. The probability of losing all attempts before the longest one separates the two.

## Result

Seeds 21, 22 and 23, which were not used for tuning, with waves and the price of bytes in the planner. The column for 0.5.0 has other seeds.

| Night | 0.5.0 | Now | Repeated work, % | Moved per byte written | Peak disk, TB |
|---|---|---|---|---|---|
| `spot` | 1.56, 1.39, 2.13 | 1.118, 1.175, 1.216 | 2.1, 5.7, 7.6 | 2.9 to 4.6 | 7.6 to 9.5 |
| `turnover --store` | Unfinished | 1.116, 1.130, 1.126 | 1.0 | 1.8, and 2.9 TB to the store | 5.5 to 5.7 |
| `staggered` | The scheduler spun | 1.135, 1.121, 1.130 | 0.3 | 2.9 to 3.3 | 8.0 to 8.7 |
| `zone` | 1.34, 1.33, 1.33 | 1.137, 1.151, 1.127 | 4.4, 2.5, 2.4 | 2.3, against 2.0 to 2.1 | 8.7 to 9.1 |
| `notice` | 1.21, 1.18 | 1.117, 1.145, 1.142 | 1.6, 1.7, 2.4 | 1.8 to 3.2 | 6.0 to 7.1 |
| `steady`, seed 21 | 1.11 | 1.083 | 0 | 0.70 | 7.5 |

`spot` misses its goal of 1.15, and `staggered` and `notice` miss theirs of 1.12. In `spot`, the tail takes 7 to 10% of the capacity, repeated work 2 to 7%, and other idleness 1%.
Its two worse seeds have their first burst after 3,100 and 3,800 s, so the rates were still the priors, and then several bursts in the last hour. With a prior of 2% per hour they
repeated 3.4 and 5.8% of the work, and took 1.189 and 1.212.

On real processes, `turnover --store` took 1.142 without a rerun, and `zone` 1.143 with 291. `spot` with seed 21 took 1.166, with 201 reruns, on 32 cores with a load average near 100. An earlier run of that seed was unfinished at
twice the bound, while the load average reached 443. Its cause was not traced.
With 1,200 of 4,000 emulated workers draining, the last drain ended after 46 s, without a rerun; in 0.5.0 none ended within 60 s.

**Tasks of hours.** Twelve pipelines of `generate_pipeline.py` were scaled so that a tenth of their tasks take an hour or more, up to four hours, and lost 20% of their workers per hour. Six ran with the first priors. All finished:
1.00, 1.12, 1.12, 1.13, 1.14, 1.21, 1.26, 1.56, 1.57, 1.67, 1.92 and 1.96. The night with twelve times its run times took 1.96 and 2.24, against 1.44 without faults. Under 0.3% of the work was
reruns of finished tasks. The rest is lost attempts, up to 16% of the work, and steps that wait for their unluckiest long task. No copy helps there. The repairs are dear in bytes: up to 31 moved per byte written.

## Steps

| Change | `spot`, seeds 1 and 3 | `zone`, seeds 1 and 2 | Moved per byte in `steady` |
|---|---|---|---|
| The model alone, with priors of 2% per hour and 3% per burst. `turnover --store` 1.130, `notice` 1.132, `staggered` 1.143 | 1.164, 1.129 | 1.201 | 1.45, as before |
| The planner's waves and price of bytes | 1.134, 1.111 | 1.170, 1.171 | 1.01 |
| A prior of 0.2% per burst, and 90% instead of 50% of the rate for zones, with further changes of the planner | 1.130, 1.113 | 1.138, 1.143 | 0.90 |
| A prior of 0.5% per hour, and 2% more with stated zones. It also gives fewer waves | 1.140, 1.121 | 1.148, 1.147 | 0.67 |

Copies in another zone are a trade-off. Without a loss, 0.6 bytes cross zones per byte written, against 0.24 without that prior.

**The price where links are the limit.** `joint` on 16 one-core workers, as the mean of six runs in seconds:

| Rule | No loss | 2 lost at once | 4 lost one by one |
|---|--:|--:|--:|
| Before | 24.7 | 30.1 | 35.0 |
| The model, with a copy priced at its link time | 24.9 | 31.3 | 37.7 |
| That plus the CPU time at both ends | 24.7 | 30.7 | 37.3 |
| An ancestor's cost divided among its consumers | 24.6 | 28.3 | 34.4 |
| No copies | 24.6 | 28.2 | 34.1 |
| **The price rises with the links' share of the job's time** | 24.5 | 29.0 | 34.5 |

## What lost

| Design | Why |
|---|---|
| Dividing an ancestor's cost among its consumers | Best on `joint`, but `spot` rose to 1.179 and 1.185, and `zone` from 1.20 to 1.35: a lost merge reruns all its aligners, whatever its siblings do. The square root gave 1.31 on `zone` |
| Four times the price of a copy | `steady` moved 0.79 instead of 1.01, but `spot` rose to 1.183 and 1.143. Only the prior should be lower, not the answer to real losses |
| The same few peers for all copies of one worker | The guess was that rare large losses cost less than frequent small ones. It gave 1.134 against 1.133, with more reruns |
| A prior of 5% per campaign, with the plain price | `joint` without a loss took 4% longer |

Prototypes of 0.5.0 patched each symptom. A third copy for objects whose recomputation costs 1,000 copies gave 1.34, 1.26 and 1.21 on `spot`, and with four waves 1.17, 1.19 and 1.16, for 15% more bytes.
Copies in another zone cut the repeated work of `zone` from 18% to 3%, for 13% more bytes. Copying everything took 1.5 times as long on one-core machines. Two storage workers gave 1.30 on `turnover`.
Draining by value cut the repeated work from 9.0 to 7.5% and from 6.3 to 3.8%.

## Drains

Each free stream used to retry two waiting copies, and the second went to the back. So every second object moved, and 26 of 30 tasks reran although 142 of 180 objects were safe. The waiting
copies are now a sorted set, from which a free stream takes the first. A drain also scanned and requeued its replicas every 250 ms. It now scans only while it sends nothing.

## Not done

- The store's rate is not learned. With a store far slower than the links, a turnover saves only the most valuable outputs.
- Long tasks at the end of a step could share few workers, so that fewer losses delay it, and could prefer persistent workers.
