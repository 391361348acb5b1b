# Peer baselines and hardware limits

The speed goals are ratios to the best peer. The figures that we started from were single runs, and three TaskVine runs
had not finished within 240 s, so they could not serve as a denominator. This entry finds TaskVine's best setting and
measures what the machines allow.

## The test machines

16 one-core virtual machines (AMD EPYC, 4 GiB) and one more for the manager. Their traffic goes through tunnels that run
on the same core, and their speeds differ by up to a factor of 2. Each row is one measurement on all 16 at once.

| Plain TCP for 5 s | MB/s received per machine: median (range) | CPU busy, steal included |
|---|---|---|
| Pairs, one direction | 65 (46 to 181) | sender 15 to 56%, receiver 38 to 82% |
| Ring | 58 (38 to 123) | 46 to 98% |
| 4 peers each way | 115 (77 to 167) | 89 to 99% |
| All to all | 118 (74 to 164) | 75 to 100% |

One connection reaches half the rate of four. At the full rate the core is saturated, so a moved byte costs about 8.5 ns
of CPU time, sender and receiver together. Transfers therefore add to task time instead of overlapping with it.

| `synthetic_task`, 100 files of 6 MB | Seconds | ns per byte |
|---|---|---|
| Write, first use of the memory | 2.1 to 3.3 | 3.5 to 5.4 |
| Write, right after deleting as much | 0.25 to 0.49 | 0.4 to 0.8 |
| Write, 8 s after deleting as much | 0.7 to 1.5 | 1.2 to 2.4 |
| Read and verify from the page cache | 0.08 to 0.16 | 0.13 to 0.27 |

We expected about 1 GB/s for every write. The extra time is system time. The guests run with free page reporting, which
returns free pages to the host after 2 s, and the likely cost is faulting them in again. If so, deleting early makes
later writes cheaper.

These costs give the following estimates for 16 workers, with writes at 0.5 to 4 ns per byte, reads at 0.17 and moves
at 8.5. Block placement is the reference that `bench/README.md` defines.

| Workload | Written | Read | Moved by block placement | Task work | Task work and moves |
|---|---|---|---|---|---|
| joint | 41.5 GB | 80.6 GB | 18.7 GB | 2.2 to 11.2 s | 12.1 to 21.2 s |
| independent | 40.9 GB | 79.4 GB | 0.3 GB | 2.1 to 11.1 s | 2.3 to 11.2 s |
| shuffle | 20.0 GB | 37.3 GB | 21.3 GB (at least 15.8 with any balanced placement) | 1.0 to 5.4 s | 12.3 to 16.7 s |

## TaskVine 7.16.4 on those machines

Seed 1, objects of 1 to 20 MB. This is every run, and each passed `verify_results.py`. Workers had `--cores=1
--disk-percent=95`. "Queue" is `resource-submit-multiplier`, and "per source" is `worker-source-max-transfers`.

| Workload | Queue | Per source | Other | Seconds | Bytes sent per byte written |
|---|---|---|---|---|---|
| joint | 1 | default | | 70.3 | 1.50 |
| joint | 1 | 1,000 | | 67.7 | 1.54 |
| joint | 2 | default | | 63.7 | 1.39 |
| joint | 2 | 1,000 | | **58.0, 63.5, 61.4** | 1.55 |
| joint | 3 | 1,000 | `--max-transfer-procs=4` | 63.1 | 1.50 |
| joint | 3 | 1,000 | `--max-transfer-procs=30` | 62.3 | 1.55 |
| joint | 4 | 1,000 | | 63.3 | 1.51 |
| joint | 8 | 1,000 | | 65.6 | 1.48 |
| independent | 1 | default | | **59.7** | 1.41 |
| independent | 1 | 1,000 | | 93.7 | 1.56 |
| independent | 2 | default | | 61.5 | 1.20 |
| independent | 2 | 1,000 | | 66.1 | 1.54 |
| independent | 4 | default | | 71.1 | 1.16 |
| shuffle | 1 | default | | 64.5 | 1.39 |
| shuffle | 1 | default | `--disk=7000` | 66.4 | 1.41 |
| shuffle | 2 | 1,000 | | **37.4, 42.2, 35.9** | 1.47 |
| shuffle | 4 | 1,000 | | 42.8 | 1.25 |

Repeats of one setting spread by 10 to 17%, so only the gain on shuffle is clearly beyond the noise. The adapter now
defaults to a queue of 2 and 1,000 transfers per source. TaskVine stays near 60 s on joint and independent because it
moves about 60 GB in nearly every setting: it places a task only when its inputs exist, and only among free workers.

- TaskVine's source gives a task that takes every core all of the worker's disk too, so a queue needs an explicit `disk`
  per task and `proportional-resources=0`.
- **The unfinished runs did not reproduce.** Our guess was `--disk=7000`, because a worker exits when it exceeds its
  declared disk. Shuffle finished with that option, so the cause remains unknown. We did not repeat joint with it.
- Declaring a huge `--disk` to rule that out failed: the worker exits if the file system has less.

## On one machine

Control, 8 workers with 2 CPUs each, seeds 1 to 3, alternating, on the 32-core machine at a load average of 3 to 9:

| Peer | Seconds | Scheduler CPU per task |
|---|---|---|
| Ray | 5.9, 6.9, 7.4 | 3.9 to 4.6 ms |
| TaskVine, queue 2, default transfers per source | 10.1, 13.7, 10.0 | 2.0 to 2.7 ms |
| Dask | 14.1, 16.4, 15.1 | 3.0 to 3.4 ms |

Broadcast needs the opposite setting. With 16 workers on 100 MB/s links (busy machine, one run each), the last worker had
20 MB after 3.7 s with 1,000 transfers per source, 1.9 s with 2 and 1.5 s with 1, which makes a binomial tree. With
500 MB it took 20.9 s with 1, and the job was unfinished at 90 s with 1,000.

The adapter undeclares a file after its last consumer, which also removes it from the manager's file table. For runs with
worker losses, `keep_lineage` only prunes the replicas. With it, stragglers finished despite 3 losses. Joint at a tenth of
the object size, with a loss every 5 s, was unfinished at 70 s, and without it so was stencil at 60 s with a loss every
4 s. We did not determine whether those two runs were slow or hung.

## Earlier tuning over loopback

Single runs with 8 workers of 2 CPUs, so differences under 30% are noise. "Data" is `--cohorts 15`, which writes 19 GB.

- TaskVine took 5.0 to 5.4 s on data. File order instead of depth-first priorities took 10.6 s and 17.8 GB of disk instead
  of 5.3 GB. 1,000 transfers per source gave 4.8 s on data but 16.6 s on control. No clear gain: `prefer-dispatch`,
  `attempt-schedule-depth=10`, 64 transfer processes, a queue of 4.
- Dask took 7.2 to 8.3 s on data. No clear gain: `worker-saturation=2`, work stealing off.
- Ray took 14.0 to 15.7 s on data. No gain: `SPREAD`, 32 pending tasks per CPU, raised glibc thresholds,
  `preallocate_plasma_memory`. With `max_direct_call_object_size=0`, which keeps small objects on the workers, control
  had 40 of 100 results at a timeout of 70 s.
- At five times the size of control, TaskVine took 55.4 s, Dask 73.7 s and Ray 28.7 s.
