# Compiling a large job quickly

## Problem

Submitting 200,000 tasks with 2 million objects must take at most 3 s. The first compiler used one thread, and
`handoff submit` of the full workload took 2.1 to 2.7 s in six runs, of which 1.1 to 1.8 s were `load_job_file`.

All figures are from a 32-core machine that was busy with builds (load average 24 to 53), so they vary widely. Load
times come from `job_graph_benchmark FILE`, with old and new run alternately. Submit times are those of the command
against a fresh scheduler on loopback without workers.

## Changes

| Change | Job | Load before | Load after |
|---|---|---|---|
| Parse lines and resolve inputs in chunks of 1 MiB, on up to 8 threads | Full, JSON Lines | 1.10, 1.36, 1.66 s | 0.79, 0.80, 0.86 s |
| Group a sheet's rows once per array instead of once per column | 80,000 rows, 14 columns, 207,000 tasks | 3.11, 2.79, 2.82 s | 1.33, 1.34, 0.83 s |

The profile of the one-thread JSON Lines compiler was flat, with no function above 10%, so no local change would have
helped. simdjson was not tried: RapidJSON had about 14% of the samples. The threads cost 18 MB of peak memory (265
instead of 247 MB), and a file of one chunk starts none.

The second change corrects a wrong guess. The first TOML benchmark had only integer axes and loaded in under 1 s, which
hid that each column of a sheet cost an index of its own and two lookups per task, to find whether the task's rows agree on it.

## Result

| Job | Load | Peak memory | `handoff submit` |
|---|---|---|---|
| Full, JSON Lines | 0.69 to 0.74 s | 265 MB | 1.7 to 2.3 s (six runs) |
| Full, TOML with integer axes | 0.75 to 0.98 s | 122 MB | 1.1 to 1.7 s (nine runs) |
| The job with the sheet | 0.83 to 1.34 s | | 1.9 to 2.0 s (three runs) |
| 10x, JSON Lines | 8.3 and 8.9 s | 2.6 GB | |
| 10x, TOML | 10.5 and 10.6 s | 1.2 GB | |

Ten times the job costs about 12 times the load time (11 to 14). The algorithms are linear; cache misses in the larger
tables are the likely cause, which was not confirmed.

Sizes are counted before tasks are created, so a TOML job with 10^15 combinations is refused in 0.13 s.
