# Three regressions before 0.6.0

Each suspect got a switch in one build, and the variants ran on 32 otherwise idle AMD EPYC cores.

## Copies filled the disks after a mass loss

With half of 4,000 emulated workers silent, the rate fell from 3,900 to 1,800 tasks/s. The first guess was a saturated event loop, and the profile did show 30% in
`make_space` and the choice of copies. But a longer run fell to 153 tasks/s, and 400 workers, whose loop was 75% idle, fell to 2.

The simulator showed the same. First copies took 79 of the remaining 129 GB, and the policy's copies the other 50. Since [the tuning](risk-tuning.md), a high rate of losses lets a
copy take the last 1% of a disk and protects it from eviction. Admission does not count such copies. So only the core's search for a stalled job started tasks, one at a time, for 340 s.

Space is now **scarce** while admission has booked over 40% of the disks: a second copy of everything would then take the fifth that admission leaves free. The rate then raises no value, and only copies that
are required or worth 500 times their price are made.

| Design | 200 of 400 emulated workers silent: tasks/s in the next 130 s, of 400 | 20 of 40 simulated workers lost: makespan over the bound | Simulated `spot`, mean of 16 seeds |
|---|---|---|--:|
| Before | 52, 59, 53 | 1.83, 1.63, 1.69, 1.59 | 1.130 |
| The rate never raises a value | 267, 124, 137 | 1.16, 1.13, 1.13, 1.08 | 1.152 |
| That, and no optional copies at all | 336, 334, 341 | 1.09, 1.08, 1.08, 1.08 | |
| From 50%, the rate raises no value | 166, 166, 198 | 1.27, 1.45, 1.33, 1.11 | |
| From 50%, also no cheap copies | 219, 221, 222 | 1.10, 1.10, 1.10, 1.11 | 1.130 |
| That, and copies that only the rate justifies can always be evicted | 252, 183, 217 | 1.11, 1.09, 1.10, 1.10 | |
| **From 40%, also no cheap copies** | 289, 241, 268 | 1.10, 1.07, 1.09, 1.09 | 1.130 |

The 24 emulated runs shared the machine. The limit never applied in `spot`. With disks of half the size, two seeds of it took 1.134 and 1.141, against 1.128 and 1.165 before; those runs include the margin below.

The rest of the dip is not solved. The groups were opened for twice the disks, so their first copies alone take 78% of the remaining ones, and workers wait for space until some groups have ended.

## Large plans for short tasks

`full --link-rate 100` on 16 real workers of one machine moved 0.31 bytes per byte, against 0.24 in 0.5.0. The cause is the [fourfold size of the planner's problems](waves-and-bytes.md#large-fleets).

| Variant, seeds 403 to 406 | Moved per byte | Seconds | The scheduler's CPU time per task, median |
|---|---|---|--:|
| Before | 0.27, 0.36, 0.33, 0.39 | 14.4, 16.3, 15.1, 16.2 | 1,024 µs |
| No pause between plans | 0.41, 0.37, 0.30, 0.45 | 14.2, 16.7, 15.8, 16.0 | 1,043 µs |
| **Problems of 0.5.0's size** | 0.23, 0.28, 0.27, 0.25 | 13.2, 15.6, 15.8, 16.0 | 729 µs |

With two other seeds, switching off the copies, the order at a job's end, the waves with the price of bytes, or the delay of prefetches each left 0.32 to 0.43.

Tasks take under 28 ms there, so the likely mechanism is that a large plan is outdated when it arrives. That was not measured. Problems now have the small size while the open tasks average under 50 ms of CPU slots.
Longer tasks keep the large size, which gained 2 to 4% on 100 to 400 simulated machines.

`control` took 1.42 s against 0.5.0's 1.39 s, and 1.35 s without the constant directory, as medians of ten runs. `fleet` was no slower on four new seeds: 3.5 to 4.5 s against 3.9 to 4.6 s.

## The margin of long paths

Simulated means of seeds 401 to 416. A margin of 3 has the same makespans and needs an eighth less disk space, so it replaces 4.

| Night | Ratio with 4, and with 3 | Repeated work, % | Peak, TB |
|---|---|---|---|
| `spot` | 1.130, 1.129 | 2.9, 2.6 | 10.0, 8.8 |
| `notice` | 1.123, 1.125 | 2.1, 2.1 | 8.1, 7.0 |
| `steady` | 1.090, 1.091 | 0 | 5.4, 4.7 |

## Afterwards

With 4,000 workers, half of them silent, the rate returns to 90% after 22 s with three seeds, and stays at 3,200 to 3,800 tasks/s. `full` on one machine moves 0.21 to 0.25 per byte against 0.5.0's 0.24 to 0.27, and takes 0.98 of its time.
`joint --workers 8 --cpus 2` took 4.0, 4.2 and 3.7 s against 4.3, 4.5 and 3.9 s. [Performance](../docs/performance.md) has the rest.

Real nights that ran six at a time, beside one or two simulations, were worse than the [earlier ones](risk-tuning.md#the-final-policy-on-real-processes). The same seeds, three at a time on another machine of that kind, showed that the load was the likely cause.
`spot` took 1.154, 1.129 and 1.120 with 31 to 117 reruns, instead of 1.386, 1.171 and 1.215 with 125 to 978. `notice` took 1.157, 1.107 and 1.107 without a rerun, instead of 1.231, 1.139 and 1.291 with 15 to 203.
The earlier 1.22 of `spot`, with five nights at a time, may have had the same cause. The other nights were not repeated, and 0.5.0 did not run beside these.

Three simulations of `biobank` with 200,000 tasks did not end within their limit of 470 s on the crowded machine. One with 2 million tasks on 1,000 workers had not ended after two hours on one core, in 5 GB of memory.

## The biobank batch at its full size

`bench/run_fleet.py biobank --store --simulator PROGRAM --cpus 32 --seed 401` ran once per size at `6b97651f`, before the changes above. The generator was `generate_night.py --cohorts N`.
The job lasts 13.6 simulated hours, not the target's five days. The larger simulation took 126 minutes and 5.2 GiB.

| Cohorts | Workers | Over the bound | Repeated work | Bytes moved per byte |
|--:|--:|--:|--:|--:|
| 5,000 | 100 | 1.08 | 2.9% | 1.39 |
| 50,000 | 1,000 | 1.08 | 2.2% | 1.24 |
