# Component figures before the last tuning of 0.6.0

These were not measured again on the release. [Scheduler scale](../docs/scheduler-scale.md) has the method and the newer figures.

The machine had 32 virtual AMD EPYC cores on a shared host. `throughput` ran alone, with seeds 1 to 3. `latency` and `control` used those seeds on 10 of the cores, with their state on tmpfs, while the other cores were busy.
The other scenarios ran up to five at once, with seed 1. Each figure is one run, and bold figures miss their goals. An update is a replica added or removed, or a reference count changed; 200,000 tasks have about 10 million.

## Figures

| Scenario | Measure | Goal | Result |
|---|---|---|---|
| `throughput` | Updates/s over the whole job, with 5 ms added to each sync | 300,000 | 343,000, 356,000, 319,000 |
| `latency` | Put to acknowledgement, p99, at 40,000 to 41,000 updates/s with 5 ms added; the median is 11 to 12 ms | 25 ms | 22.3, 22.1, 19.0 ms |
| `submit` | `handoff submit`, JSON Lines and TOML | 3 s | 1.7 and 1.4 s |
| `restart` | After SIGKILL at five points from 2% to 95% of the job, until it answers | 3 s | 1.0 to 1.5 s |
| `restart` | Until all workers are active; no task ran twice | 3 s | 1.3 to 2.0 s |
| `throughput` | Peak memory, in one run on the machine of [large jobs](#large-jobs) | 1 GiB | 520 MiB |
| `submit` | Longest turn | 100 ms | 63 ms |
| `throughput` | Longest turn, with three snapshots | 100 ms | 51, 40, 62 ms |
| `cancel` | Longest turn; the disks are empty after 0.25 s | 100 ms | 63 ms |
| `restart` | Longest turn after each of the first four restarts | 100 ms | **168, 207, 201, 194 ms** |
| `loss` | Longest turn with 100 workers lost at once, which causes 44,000 reruns | 100 ms | 66 ms |
| `overload` | Workers lost or reconnected, of 2,000 saturating workers with a lease of 1.5 s | 0 | 0 |
| `control` | CPU time of all threads per task, at 3,100 tasks/s from 8 workers | 50 µs | **57**, 42, 49 µs |
| `queue --scale 10` | CPU time for 5,000 queued jobs, against 500 | Linear | 11.3 times (30.1 s against 2.66 s) |

The `control` scenario includes the emulated collector's polling.

In the `shapes` scenarios, each task takes 50 ms plus the workload's own sleep time.

| Shape | Job, s | Task time per worker, s | Longest turn, ms |
|---|--:|--:|--:|
| `full` | 30.3 | 25.0 | 42 |
| `random-order` | 30.2 | 25.0 | 63 |
| `broadcast` | 30.4 | 30.0 | 67 |
| `chains` | 37.1 | 36.3 | 30 |
| `splits` | 43.0 | 42.4 | 34 |
| `barriers` | 48.8 | 42.9 | 36 |
| `hot-objects` | 35.0 | 33.9 | **102** |
| `stragglers` | 78.3 | 73.1 | 51 |
| `stencil` | 43.8 | 41.7 | **107** |

## Large fleets

`throughput`, on 32 virtual AMD EPYC cores. Each row is one run. The last ran beside one other scenario, and the others alone.

| Tasks | Workers | Job | Event loop per task | Longest turn | Peak memory |
|--:|--:|--:|--:|--:|--:|
| 200,000 | 400 | 22 s | 108 µs | 61 ms | 636 MiB |
| 200,000 | 10,000 | 29 s | 150 µs | 105 ms | 1,468 MiB |
| 2 million | 4,000 | 187 s | 94 µs | 155 ms | **4,409 MiB**, with a goal of 2,660 |

Release 0.5.0 does not finish the last job within 480 s. 10,000 idle workers take 3% of the event loop.

## Mass events

2 million tasks on 4,000 workers (`--scale 10`), on the same cores. Each figure is one run, beside two or three other scenarios. The goals are a
`recovery_s` of 15 s, no lapsed lease and no turn over 250 ms. Release 0.5.0 ran beside them, with the emulator ported to it.

| Scenario | Tasks/s before | `recovery_s` | Lapsed leases | Longest turn, ms | Release 0.5.0 |
|---|--:|--:|--:|--:|---|
| `no-event` | 7,911 | | 0 | 128 | |
| `mass-restart` | 7,517 | 13 | 0 | **609** | Every lease lapses, and the rate stays at a third of its earlier 6,306 |
| `mass-restart --schedulers 3` | 7,963 | **27**; 82% from 10 s on | 0 | **451** | |
| `mass-kill`, of 30% | 7,983 | 9 | 0 | 169 | No recovery; 1,800 to 2,400 tasks/s against 4,900 |
| `mass-drain`, of 30% | 7,386 | 4; all have left after 21 s | 0 | 128 | |
| `mass-silence`, of 50% † | 7,352 | **25** | 0 | **339** | |
| `mass-restart --cpus 32`, with 128,000 running tasks † | 8,419 | **34** | 0 | **1,282** | |
| `mass-join --workers 2000` † | 3,935 | 0 | 0 | **298** | |

† Measured before [some or all of the latest changes](mass-events.md), on a host that withheld up to a third of the CPU time.

The event loop is nearly saturated in these scenarios. Without an event, the rate falls to 82% for about 25 s while the first groups merge.
Workers sent 20.7 TB in the 75 s after the restart, and 20.6 TB without an event. A silent worker is declared lost only after 12 s. With 128,000
running tasks, a task takes 16 s on average, so the rate lags the assignments. Only the restart was measured with three schedulers.

[`bench/run_mass_events.py`](../bench/README.md#changing-fleets) applies a loss, a join, a drain and a restart to 200 real workers.
In one run with one scheduler on a busy machine, all results were correct, all 60 drains completed and 565 of 16,000 tasks ran again. It has not run with `--schedulers 3`.

## Skipped tasks

`bench/emulator/measure_scheduler.py skips` compares a job of 100,000 tasks with one that has 900,000 more, all of which are [skipped](../docs/optional-outputs.md).
The times include the submit. The runs had 32 virtual Intel Xeon cores at 2.8 GHz, at a load average of 68 to 82: one for the first row, and three for the second.

| Task time | Without skips | With skips | Of which the submit | Ratio, with a goal of 1.2 | Event loop per skip | Longest turn |
|---|--:|--:|--:|--:|--:|--:|
| 100 ms | 26.1 s | 29.5 s | 3.2 s | 1.13 | 5.6 µs | **146 ms** |
| `--task-ms 0` | 3.5–6.1 s | 12.2–15.7 s | 3.5–5.0 s | **2.1–4.5** | 3.4–4.3 µs | **188–326 ms** |

An emulated task of 0 ms costs only the scheduler's time. With a tenth of these jobs on one real worker with
4 CPUs, and commands that only create their outputs, three alternating runs of `handoff run --local 1` gave ratios of 0.88 to 0.99, at a load average of 180 to 270.

## Three schedulers

```sh
bench/emulator/measure_scheduler.py throughput latency failover --schedulers 3
```

The three [members](../docs/failover.md) ran on the same machine, so these figures include no network delay. `latency` ran beside
`failover`. Throughput has not been measured with members on separate machines.

| Measure | Goal | Result |
|---|---|---|
| Time without an assignment when the leader is killed or silent, at six points from 1% to 90% of the job | 5 s | 1.4 to 2.8 s |
| Leases that lapsed, and tasks that ran twice, in those failovers | 0 | 0 |
| Until a member with an empty disk follows, during the job | | 4 to 10 s |
| Put to acknowledgement, p99, at 40,000 to 42,000 updates/s; the median is 15 to 16 ms | 50 ms | 31, 36, 40 ms |
| Updates/s over the whole job | 150,000 | 289,000, 265,000, 261,000 |
| Longest turn in those runs | 100 ms | 66, 54, 55 ms |
| The leader's peak memory in those runs, without etcd | 1 GiB | 749, 743, 750 MiB |
| The largest anonymous memory of a member's etcd in those runs, sampled every second | | 291 MiB |

## Large jobs

A job may have [12 million tasks](../docs/job-files.md#names-and-limits). With ten objects per task, the scheduler needs about 1 GiB per million tasks at the start. A job from
JSON Lines also keeps each task's command. A single scheduler that restarts parses and plans its graphs again, beside the replay of its journal.

```sh
bench/emulator/measure_scheduler.py clients --scale 10
```

The job has 2 million tasks, and 1.3 GB as JSON Lines. This is one run on 32 virtual Intel Xeon cores at a load average of 66 to 100. The requests
meet a scheduler that 4,000 workers saturate.

| Command | Time | Client's peak memory |
|---|--:|--:|
| `validate`, JSON Lines | 20 s | 1,351 MiB |
| `submit`, JSON Lines | **25 s**, with a goal of 12 s | **1,379 MiB**, with a goal of 785 |
| `submit`, TOML | 22 s | 857 MiB |
| `run --resume --dry-run`, TOML | 18 s | 1,931 MiB |
| `status`, `usage`, `explain`, and the first page of `tasks` or `objects` | 0.2 to 0.3 s | At most 34 MiB |
| The dashboard's `/metrics` | 0.4 s | |

The scheduler has 2.4 GiB after that submit of JSON Lines. Its peak in the first 45% of the job was **4.1 GiB**, with a goal of 2.6 GiB.

## The data port

Between two ports over loopback, with TLS, on 16 cores in all:

```sh
taskset -c 0-15 build/transfer_bench chain --directory /tmp --threads 8 --objects 16 --bytes 200000000
```

| Objects | GB/s |
|---|---|
| 16 of 200 MB | 5.0, 5.5, 5.7 |
| 400 of 6 MB | 3.8, 3.9, 4.5 |
| One of 1 GB | 2.6, 2.8, 2.5 |

## A slow results directory

With 20 ms added to each `mkdir`, `rename` and `utimensat`, `collect` takes 2.5 s for 400 results. With 20 ms added to every call on a
path and to every sync, it takes 19 to 20 s. Other programs kept all 32 cores busy.

```sh
bench/measure_slow_collector.py --calls changes     # Or: all
```
