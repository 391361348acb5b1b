# Fewer open groups and fewer bytes

## Problem

A night of `bench/run_fleet.py` has 12 batches on 30 workers. Release 0.5.0 gave each batch 2.5 workers, so all stayed open for five hours and the
disks held 9 to 10 TB. Without faults it moved 1.5 to 1.6 bytes per byte written. A random placement moves at most 1.68, and one without
plans 0.55. The simulator needed 204 CPU seconds for such a night, which was too slow to work on either.

Figures are from the simulator, and from one run with seed 1 unless seeds are named. Two similar policies differ by about 0.01 in the ratio to the
bound. CPU times were taken on a busy machine.

## The simulator's time

Of the 204 s, the planner's search took 122, the scheduler's turns 45 and the simulated machines the rest. Keeping every decision could therefore not
reach a minute: even a free search leaves 80 s. A log of the plans showed the real fault. Each saw only 6 or 7 workers, and 40% of them gained over 4%
by undoing earlier ones. The night had 92,760 moves for 11,990 tasks.

| Change | CPU, s | Ratio | Moved | Kept |
|---|--:|--:|--:|---|
| None | 204 | 1.104 | 1.59 | |
| A sorted array of slots instead of a heap, with the same decisions | Not timed alone; the heap was 16% of the profile | | | Yes |
| With that, 20 s between plans | 70 | 1.101 | 1.24 | No; it fits one job |
| A pause of 0.3 mean run times per worker | 50 | 1.102 | 1.02 | No; `stragglers` took 1.05 times as long on 10 seeds |
| **A pause in proportion to the problem's run times** | 63 | 1.103 | 1.17 | Yes; `stragglers` 1.00 |

A job that only waited for disk space was planned for ever. With a backoff, one such seed of the fault mode takes 1.2 s instead of about 9.

## Where the time went

These shares of the live CPUs' time were taken after the pause, and before any other change. Overhead is slow CPUs.

| Scenario | Ratio | Repeated | Waiting for data | Tail | Other idle | Moved | Peak, TB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `steady` | 1.103 | 0 | 0.001 | 0.081 | 0.012 | 1.17 | 9.2 |
| `spot` | 1.664 | 0.320 | 0.001 | 0.065 | 0.014 | 2.87 | 7.5 |
| `notice` | 1.198 | 0.056 | 0.001 | 0.095 | 0.013 | 2.23 | 7.3 |
| `zone` | 1.342 | 0.162 | 0.001 | 0.081 | 0.013 | 1.61 | 9.2 |
| `slow` | 1.208 | 0.003 | 0.001 | 0.160 | 0.011 | 1.14 | 9.2 |
| `hang` | 1.747 | 0.004 | 0 | 0.416 | 0.008 | 1.16 | 9.2 |

Nobody waits for data, so faster transfers gain nothing here. Repeated work and the tail are the targets, and bytes are a cost of their own.

## Waves

A prototype on 0.5.0 multiplied each group's share of the workers by 4, which cut the peak from 9.1 to 6.0 TB. That constant fits one job. On `joint`, whose
bytes are the limit, it would only add transfers. The rule now compares two costs. An output exists for about half of its wave, so its expected loss is half the
wave times the loss rate. Splitting its group further costs a quarter of its transfer. The wave ends where the two are equal, and lasts at least three
times the longest path. At 0.5% per hour, that is about 6,000 s for the night. `full` on one-core machines keeps one wave. The tables below were made with
the whole transfer and 2% per hour, which gives the same waves.

Nothing is known at the first claims. So a group is split again when the first estimates say that it needs 1.5 times its workers.

| `steady`, with 0.5.0's copies | Ratio | Moved | Peak, TB |
|---|--:|--:|--:|
| One wave, 20 s between plans | 1.101 | 1.24 | 9.0 |
| Four waves by the constant | 1.120 | 1.45 | 5.7 |
| Waves by the rule, and a byte price of 0.5 (below) | 1.120 | 0.98 | 4.4 |

**Waves alone do not fix losses**, which was a wrong guess. With 0.5.0's copies and drains, `spot` went from 1.66 to 1.63 and `notice` from 1.20 to 1.21, though
with a third fewer bytes. With the new model of risk, waves and the byte price together take `spot` from 1.163 to 1.147, its repeated work from 3.8 to 2.5%, and its
bytes from 3.95 to 3.26.

## The price of bytes

A byte cost its link time, which on the night is 2% of the tasks' time. So any gain that the noise of the estimates suggested paid for it, and no later plan earned
enough by moving it back. The price is now at least such that moving every object would cost a multiple of all tasks. That does not depend on the scale of
the job. A cap of 100 times the link time keeps objects of a few kB from pinning tasks of hours.

Most moves came at the end of a wave, where plans balanced the claimed tasks although hours of unclaimed ones remained. Unclaimed tasks could add only 0.6 of the
mean load to the horizon.

| `steady` with waves and 0.5.0's copies | Ratio | Moved |
|---|--:|--:|
| Four waves, the old price | 1.120 | 1.45 |
| 7 times the price of link time | 1.112 | 1.05 |
| That, and saved bytes earn 2 instead of 0.05 | 1.104 | 1.05 |
| The old price, and unclaimed tasks add up to 3 | 1.111 | 0.94 |
| Waves by the rule; all objects cost 0.5 times all tasks | 1.120 | 0.98 |
| That, and unclaimed tasks add up to 3 | 1.110 | 0.86 |
| The same with 2 times all tasks | 1.112 | 0.76 |
| Seed 2: 2 times all tasks, and unclaimed tasks add up to 0.6 | 1.110 | 0.81 |
| **Seed 2: that, and they add 0.6 to 4 by the free disk space** | 1.112 | 0.69 |
| No plans after the first samples | 1.682 | 0.70 |

A fixed share of 3 made `full` on 25 workers 10% slower, and the share by free space still 2% on three seeds. So the share also stays at 0.6 wherever the price of bytes
is not raised.

Twenty pipelines of `generate_pipeline.py` (seeds from 101) were scaled to 8,000 s on 12 workers of 8 CPUs, with links that need 1% of that time. Waves and the
price together gave 0.999 of the makespan (0.98 to 1.02), 0.66 of the bytes and 0.86 of the peak on disk.
With 30% of the workers lost per hour, 14 of the first 16 finished under either policy; the other two have tasks of many hours. Their makespans
were 1.07 of those without the two changes (0.81 to 1.56), at 0.74 of the bytes. The five that differ by over 5% depend on single long tasks. In the worst, one task of
an hour was lost twice at the end. No further seeds were run to separate chance from a cost.

## Large fleets

A prototype on 0.5.0 took `full` on 400 workers from 370 to 344 s with four times the planner's budget. The guess was that the planner lacks CPU time, so that disjoint sets
of workers should be planned in parallel. In the simulator, four times the rate of plans stands for four threads. It gains nothing. What helps is a larger problem: one of
40,000 rows holds about a dozen busy workers, which is hardly one batch.

| `full` on the preset `one-core`: makespan in s, and moved | 100 workers | 200 | 400 |
|---|---|---|---|
| 0.5.0's problems | 388, 0.572 | 402, 0.589 | 413, 0.613 |
| Four times the rate of plans | 387, 0.575 | | |
| **Four times the rows** | 376, 0.548 | 393, 0.565 | 395, 0.561 |
| Both | | 391, 0.568 | |
| Twelve times the rows | 386, 0.571 | | |

Each is one run, and seeds differ by 3% on 25 workers, so only the agreement of the three sizes is evidence. The cost is 2.4 to 2.5 times the CPU time in the background, which
stays limited to half a core, and 1.15 to 1.4 times that of the event loop. The longest turn is unchanged. The other standard workloads fit one problem of either size.

## The end of the job

The tail is 7 to 9% of every night: the longest joint call, the model and the filters run on a nearly empty cluster. Priorities start long paths early by a margin of 4, so
the last third of the night runs step by step instead of batch by batch. That phase, not the waves, sets the peak on disk.

| Margin | `steady`, seeds 1, 2, 3 | Peak, TB | `zone`, seeds 1, 2 |
|---|---|--:|---|
| 2 | 1.117, 1.116, 1.099 | 2.8 to 3.4 | 1.231, 1.226 |
| **4** | 1.11 to 1.13, 1.102, 1.087 | 4.2 to 4.5 | 1.212, 1.215 |
| 8 | 1.094 | 8.4 | |

Waves of two paths instead of three changed neither `spot` (1.140 against 1.138) nor `zone` (1.217 against 1.215). In `zone`, the lost batch had only 37 calls left to lose, and they
needed 348 of its 375 aligners again. A batch stays open until its slowest part ends, because idle workers claim new parts instead of paying bytes to help.

## The result

These runs use seeds that no choice used, and include the new model of risk with its lower priors.

| `steady`, seeds 21, 22, 23 | 0.5.0's policy | Afterwards | Goal |
|---|---|---|---|
| Ratio | 1.096, 1.129, 1.114 | 1.095, 1.112, 1.102 | 1.10 |
| Moved | 2.15, 1.81, 2.79 | 0.70, 0.69, 0.69 | 0.8 |
| Peak, TB | 10.7, 10.5, 11.3 | 4.2, 4.2, 4.5 | |
| The simulator's CPU time, s | 113, 211, 131 | 40, 39, 40 | 60 |

What remains of the ratio is the tail, 7.5 to 9.0% of the CPUs' time, and 1.2% in idle slots before it. `spot` with seed 21 took 1.121, with 2.4% repeated, 3.24 moved and 86 CPU seconds.
One verified run of `steady` on real processes took 1.128 and moved 0.54, on a machine with a load of about 100 and before the last two changes of the waves and the priors.

**`three-zones` misses its goal** of 0.2 bytes across zones per byte written. Without copies, the placement sends 0.13. With copies at eight times their price it is 0.24. The copies that
protect against the loss of a zone make it 0.67. Nothing tells this night from `zone` before the loss, so the two goals exclude each other under these rules.

On the suites with seeds from 301, makespans over 0.5.0's were 1.004 for `standard`, 0.998 for `zones` and 1.002 for 40 random pipelines, of which two took 1.12 and 1.19. `fleet` took 1.22 on those two
seeds, and 0.96 to 1.04 on four graphs with ten seeds each.
