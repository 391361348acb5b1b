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

Only the ranges of `large-objects` do not overlap. The next section examines it. An earlier commit, `ddf0ac3`, had ratios of 1.06 in wall time
and 1.07 in CPU time, with three runs each.

## The 11% of `large-objects`

That figure came from one graph of 32 tasks. Eight graphs (seeds 451 to 458) ran three times with each release, on the same kind of machine.

| Mean of three runs, s | 451 | 452 | 453 | 454 | 455 | 456 | 457 | 458 | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 3.22 | 3.97 | 3.24 | 4.10 | 3.38 | 3.80 | 4.31 | 4.15 | 3.77 |
| 0.5.0 | 3.70 | 4.24 | 3.36 | 4.42 | 3.81 | 3.86 | 4.10 | 4.17 | 3.96 |

So the loss is 5%. The two graphs that lost over 10%, 451 and 455, are the two on which 0.5.0 moved more bytes (0.114 against 0.094, and 0.14 against 0.115).
The rules of placement did not change between the releases. But a task's first input is prefetched before the size of its second is known, so the order in which two
producers end decides which one moves. On a busy machine, 0.5.0 itself moved 0.086 and 0.123 on graph 451. In the simulator, a pause of 3 ms between plans cost 6% on one graph and nothing on five others.

The other six graphs lost 2.5%, and one graph's runs differ by up to 12%. That rest was not traced to a commit. Compare this workload on several graphs, with `--repeats 8`.
