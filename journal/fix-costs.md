# What the fixes after 0.4.0 cost

Each `bug-*.md` names the cost of its fix. This is their sum in time, for commit `ddf0ac3` against 0.4.0 (`722ee2e`). The two alternated on
an otherwise idle virtual machine with 32 AMD EPYC cores, after one untimed run each. A run is these three commands, with their setup and
verification:

```sh
bench/run_benchmark.py control --workers 8 --cpus 2 --seed 451
bench/run_benchmark.py joint --workers 8 --cpus 2 --seed 451
bench/run_benchmark.py large-objects --workers 8 --seed 451
```

| | 0.4.0 | `ddf0ac3` | Ratio of medians |
|---|---|---|--:|
| Wall time, s | 10.5, 10.9, 11.3 | 11.0, 11.6, 11.8 | 1.06 |
| CPU time, s | 57.6, 58.7, 60.4 | 61.0, 62.7, 63.4 | 1.07 |

The makespans of the single workloads were not kept. Later commits are not measured.
