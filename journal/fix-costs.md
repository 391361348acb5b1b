# What the fixes after 0.4.0 cost

Each `bug-*.md` names the cost of its fix. This is their sum in time, for 0.5.0 (`b52c004`) against 0.4.0 (`722ee2e`). The two alternated on
an otherwise idle virtual machine with 32 AMD EPYC cores, after one untimed run each. A run is these three commands:

```sh
bench/run_benchmark.py control --workers 8 --cpus 2 --seed 451
bench/run_benchmark.py joint --workers 8 --cpus 2 --seed 451
bench/run_benchmark.py large-objects --workers 8 --seed 451
```

| Median and range of five runs, s | 0.4.0 | 0.5.0 | Ratio of medians |
|---|---|---|--:|
| Makespan of `control` | 1.31 (1.20 to 1.36) | 1.32 (1.24 to 1.46) | 1.00 |
| Makespan of `joint` | 3.98 (3.96 to 4.42) | 3.97 (3.63 to 4.53) | 1.00 |
| Makespan of `large-objects` | 3.87 (3.75 to 4.04) | 4.30 (4.23 to 4.40) | 1.11 |
| Wall time of all three, with setup and verification | 11.8 (11.3 to 12.3) | 11.9 (11.5 to 12.6) | 1.02 |
| CPU time, likewise | 63.6 (60.5 to 64.2) | 64.2 (61.6 to 67.5) | 1.01 |

Only the ranges of `large-objects` do not overlap. Its cause was not examined. An earlier commit, `ddf0ac3`, had ratios of 1.06 in wall time
and 1.07 in CPU time, with three runs each.
