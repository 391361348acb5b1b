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
