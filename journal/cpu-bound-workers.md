# Joint and shuffle on workers whose core is the limit

## Problem

Joint took 30 to 33 s on 16 one-core machines, against a goal of about 20 s, and the baseline commit was as fast. The
second fact has a plain cause: `b80b38d` already partitions. Placement by input bytes alone took 54 s (`placement.md`).

## Where the time goes

We sampled CPU time and interface counters on every worker once a second, next to the tasks' logs. The slowest worker is
busy from the first second to nearly the last, so the makespan is its CPU time plus 1 to 2 s. Means per worker for joint,
with the limit of `page-cache.md`:

| | Seconds |
|---|--:|
| The machines' tunnel: its process, interrupts, and steal time, which includes the virtual disk | 7.8 |
| The data port: TLS, copies and file writes | 3.1 |
| The worker's other threads: hashing, syncs and deletes | 2.8 |
| Tasks, and kernel threads | 5.0 |
| Mean worker | 18.7 |
| Fastest and slowest worker | 11 and 23 |

Joint moves 0.36 to 0.39 bytes per byte written. The partition accounts for 0.352, the best that annealing found is 0.337,
and the broadcasts add 0.01. Replication adds nothing: the simulator moves 0.393 with and without it. So at most a tenth of
the bytes is avoidable, and a perfect balance would still take about 19 s.

## The network

Plain TCP between all 16 workers for 4 s, without handoff. One run each; BBR and CUBIC with 3 peers were run twice.

| Variant | MB/s each way: BBR | CUBIC | CPU seconds per GB: BBR | CUBIC |
|---|--:|--:|--:|--:|
| 3 peers, writes of 256 KiB | 105, 107 | 109, 110 | 8.9, 8.6 | 8.3, 8.1 |
| 1 peer | 79 | 80 | 8.7 | 8.5 |
| 15 peers | 133 | 139 | 7.4 | 7.0 |
| Writes of 2 MiB | 110 | | 8.4 | |
| `SO_RCVLOWAT` of 256 KiB | 90 | 91 | 9.6 | 9.2 |
| `SO_SNDBUF` of 256 KiB | 97 | 101 | 9.0 | 8.5 |
| Without `TCP_NODELAY` | 109 | 112 | 8.4 | 8.1 |
| A pause of 5 ms between rounds of 2 MiB | 107 | 115 | 8.6 | 7.8 |

No socket option saves more than about 6%. A worker moves 1.0 GB each way on joint and 1.3 GB on shuffle, so the network
alone takes 8 and 10 s of its core. The guests' kernel has no TLS support, so kernel TLS could not be tried.

## Options that gained nothing

Joint on the real machines. Each block alternated, and every run was verified.

| Change | Seconds | Mean busy seconds |
|---|---|--:|
| None (seeds 12, 13; cache of 500 MiB) | 23.8, 23.7 | 18.7 |
| Transfer window of 128 MiB instead of 32 | 22.5, 26.9 | 18.7 |
| CUBIC | 24.7, 23.0 | 18.1 |
| None (seeds 14 to 16; adaptive cache) | 22.5, 24.7, 27.2 | 18.7 |
| Early transfers even while the CPU is saturated | 24.8, 24.2, 30.6 | 19.2 |
| Prefer the source with the fewest waiting downloads | 24.2, 25.3, 25.1 | 18.9 |
| CUBIC and a window of 64 MiB | 23.7, 26.3, 29.2 | 19.3 |

On shuffle the window of 128 MiB took 27.3 and 26.3 s, against 26.3 and 27.7 s.

## False stragglers

In each of the four runs whose log we read, the scheduler marked two or three healthy workers, about 5 s into the job. Their
roots took 5 to 10 times the mean, probably because uploads had begun on the same core. In 5 of about 35 runs of joint,
a marked worker gave up its part, and a peer ran 44 aligners instead of 30. Those runs took 23.7, 24.0, 24.8, 29.2 and
30.6 s, depending on that peer.

| Rule | Simulated independent, one CPU 10 times slower, s | Joint, s |
|---|--:|--:|
| Two slow roots in a row | 1.59 | 5.56 |
| They must also have lost 0.5 s | 1.88 | 4.20 |
| 1.5 s | 3.39 | 7.23 |
| 5 s, but only on a worker that has kept up before (chosen) | 1.59 | 5.56 |

## Evictions from empty disks

A task of a class without a size sample reserves half of the free disk. Four such attempts in the lookahead exceeded any
disk, and the scheduler evicted downloaded inputs of later tasks to make room. Now such a task waits unless a CPU has no
attempt of its job. In the simulator, as means of 4 seeds (6 for full), in seconds / bytes moved per byte:

| Workload | Before | After |
|---|---|---|
| joint, objects of a quarter of the size | 3.30 / 0.384 | 3.22 / 0.375 |
| joint | 11.70 / 0.378 | 11.70 / 0.378 |
| shuffle | 17.63 / 1.077 | 17.47 / 1.065 |
| shuffle, uneven machines | 31.56 / 1.079 | 30.82 / 1.066 |
| tight-disks | 14.43 / 1.159 | 14.15 / 1.156 |
| full on 100 uneven workers (single seeds: 350 to 368 s) | 357 / 0.583 | 359 / 0.580 |

No shape of `bench/shapes.py` became more than 0.6% slower.

## Estimated and not built

These figures are arithmetic on the measured costs.

- **A whole batch on one worker** moves nothing, but 4 workers would write 10 GB each, which takes over 20 s. With 2 or 3
  workers per batch, each still moves about 1 GB and writes more.
- **Parts weighted by speed.** A worker has two cohorts, and splitting one makes it send about as much as before, so the
  only useful weights are 1, 2 and 3. Only one machine of the 16 was fast enough for 3. The speed of the first tasks, which is all
  that is known in time, also predicted the total poorly: in one run, workers with 1.8 s of aligners were busy for 12 to 21 s.
- **Moving consumers away from a slow worker early.** Adjacent regions share inputs. Moving one region's calls to another
  group saves the slow worker about 2 s and costs the others 7 s.
- **Faster ciphers.** AES-GCM takes about 1.1 s per worker. OpenSSL 3.0 does not use the machines' VAES instructions.

## Result

Another 16 machines, which were slower than those above. The systems alternated on seeds 31 to 33; the time for the
remaining runs ran out. Every run with a time was verified.

| Workload | `08edaf8`, s | `df242f7`, s | Baseline `b80b38d`, s | TaskVine 7.16.4, s |
|---|---|---|---|---|
| joint | 35.3, 29.9, 30.2 | 32.1, 34.7, 34.9 | 41.0, 34.8, 37.9 | 64.8, failed, 65.8 |
| shuffle | 37.6, 33.3, 39.7 | | 39.8, 43.3, 42.0 | 38.9, 39.6 |
| independent | 8.2, 8.7 | | 7.6, 9.1 | 60.6 |

| Workload | Bytes moved per byte: `08edaf8` | Baseline | TaskVine, GB sent | Mean busy seconds: `08edaf8` | `df242f7` | Baseline |
|---|--:|--:|--:|--:|--:|--:|
| joint | 0.38 to 0.40 | 0.41 to 0.43 | 64 | 22.4 | 23.5 | 27.6 |
| shuffle | 1.05 to 1.07 | 1.19 to 1.25 | 29 | 23.5 | | 30.8 |
| independent | 0.01 | 0.01 | 50 | 5.2 | | 5.5 |

- **Both goals are missed:** joint is 2.2 times as fast as TaskVine, and shuffle about as fast.
- One machine was the busiest in every run of the new code on joint and shuffle. On shuffle it was busy for 33 to 39 s and the
  next one for 29 s. It also read almost nothing from its disk there, so its page cache was hardly limited. We did not find out why.
- The 35.3 s was the first run on the new machines. The first run on the earlier ones was also their slowest.
- `df242f7` marked 12 stragglers in its three runs, and the new code none.
- The failed TaskVine run moved no bytes and produced no result in about two minutes. Its cause was not examined.
