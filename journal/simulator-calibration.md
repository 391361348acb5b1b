# Calibrating the simulator

## Problem

The simulator charged no CPU time for transfers and no disk bandwidth for syncs. On real one-core machines a transfer
costs 7 to 9 CPU seconds per GB, and on 8-core machines three quarters of the CPU time is idle while links and disks
work. A policy that moves more bytes therefore looked better in the simulator than it was.

## Result

Makespans in seconds with the scheduler of 0.2.0. The simulated ones are means of three seeds
(`bench/run_simulations.py standard`), and the real ones are single runs.

| Workload | Real runs | Preset | Difference from the middle of the real range |
|---|---|--:|--:|
| joint, 16 x 1 core | 28 to 32.5 | 29.3 | -3% |
| shuffle, 16 x 1 core | 33 to 40 | 33.5 | -8% |
| independent, 16 x 1 core | 8 to 9 | 8.7 | +2% |
| fleet, 8 x 8 cores | 73, 81, 96 | 83.0 | -2% |

The presets were fitted to these runs, so the table shows that the model can match them, and is no independent test.

## The limit per pair of machines

One pair of real machines reaches only 40 to 65 MB/s, although a machine's link carries 220 to 290 MB/s from several
peers. The first presets lacked that limit and still matched fleet, because a sync rate of 260 MB/s stood in for it.
That fit would have rewarded a policy for fewer syncs and not for more sources.

| fleet with `--sync-rate` | No pair limit | 65 MB/s | 52 MB/s |
|---|--:|--:|--:|
| 260 MB/s | 85.5 | 101.5 | 113.7 |
| 500 MB/s | | 78.4 | |
| 700 MB/s | | | **83.0** |
| 1 GB/s | | 65.1 | |

The preset takes the middle of the measured pair rates, and fits the sync rate. 700 MB/s lies between the measured
buffered writes (0.20 to 0.28 GB/s) and direct writes (1.2 to 1.9 GB/s). On one-core machines the CPU is the limit, and
the pair limit changes the three workloads by at most 5%.

## Presets with zones

Later measurements between all pairs of machines ([zones.md](zones.md)) showed that the pair limit of 52 MB/s holds only
between zones. `one-core-zones` and `eight-core-zones` take their rates, round trips and CPU costs from those
measurements, and add drifting speeds and the worker's CPU time before each start. The old presets are unchanged.

The scheduler is that of 0.3.0, with the same three jobs on both sides. "Busy" is a worker's mean of CPU seconds.

| Workload | Real makespans | Simulated | Real busy | Simulated | Real moved per byte | Simulated |
|---|---|---|--:|--:|--:|--:|
| joint | 33.5, 24.0, 26.8 | 25.2, 28.8, 28.1 | 22.9 | 21.7 | 0.38 | 0.39 |
| compute | 61.6, 62.7, 58.7 | 62.6, 61.7, 60.7 | 23.6 | 21.9 | 0.38 | 0.37 |
| shuffle | 23.0, 23.8 | 26.6, 27.7, 25.0 | 19.4 | 23.2 | 1.09 | 1.10 |
| independent | 9.3, 9.7 | 10.8, 11.4, 9.6 | 6.1 | 6.8 | 0.007 | 0.007 |
| fleet | 41.5, 42.8, 43.1 | 45.9, 43.8, 46.4 | 117 | 116 | 0.41 | 0.41 |
| fleet, two sites with 1 Gbit/s between them | 132 | 142, 126, 89 | | | 0.45 | 0.48 |

The one-core preset was not fitted to these runs. It is 12 to 13% too slow on shuffle and independent, and lower costs
that fit those made joint 17% too fast. Two values of the eight-core preset were fitted: fleet took 64 s with a sync
rate of 700 MB/s and the 63 MB/s that one TCP connection reaches between zones, 55 s with 1.3 GB/s, and 45 s with
100 MB/s between zones as well. The data port opens several connections to a peer there.

A real slot is empty for 55 ms between two tasks of compute, and for 31 ms in independent. The simulator charges only
6 ms of CPU time for that, because its rates for a task's reads and writes already cover the rest: the time on the
slots, with the gaps, agrees within 3% in joint and compute.
