# Where a one-core worker's time goes

## Problem

On 16 one-core virtual machines, joint took as long as with 0.2.0. It ends about 1 s after the busy time of its busiest
worker, so only less CPU time or a better balance can shorten it. Each worker writes 2.6 GB, and sends and receives 1.0 GB.

## Profile

Seconds per worker, from `/proc` for each thread and process, as the mean of six runs. The details are from `perf record -a -g` in
other runs. The changes are those of [page-cache.md](page-cache.md).

| Item | Before | After | Details |
|---|--:|--:|---|
| Steal time | 4.3 | 4.0 | Plain TCP causes 3 to 5 s per GB, and computing or disk I/O none |
| The network's tunnel process | 3.2 | 3.0 | |
| Interrupts | 1.7 | 1.7 | |
| Kernel workers | 2.0 | 2.0 | The tunnel, the loop device and the ends of writes |
| Tasks | 3.2 | 2.8 | Fresh pages took 3.0 s on new machines, and 0.1 s with a small cache |
| The worker's file threads | 4.2 | 3.9 | Reads for checksums 1.6, evictions 0.4, starting writeback 0.4, mappings 0.3, XXH3 0.2, deletes 0.2, sandboxes and overlays 0.3 |
| Network thread | 1.9 | 1.8 | Socket calls 0.5, copies 0.3, and most of the rest in TLS |
| Disk threads | 0.6 | 0.4 | |
| Not attributed | 1.3 | 1.4 | |
| Busy | 22.4 | 21.0 | |

Plain TCP takes 8 to 11 s for the same bytes on most machines, and 14 to 17 s on the slowest. With the tasks, that is about 13 of the 21 s.

## What gained nothing

All of these were removed. Mean busy seconds on joint, beside the runs without the change:

| Change | With | Without |
|---|---|---|
| CUBIC instead of the machines' BBR | 19.9, 19.2, 20.8, 18.6 | 20.6, 19.8, 20.5, 19.2 |
| `SCHED_BATCH` for the data port's threads, for fewer context switches | 23.3, 19.3 | The same |
| `TCP_NOTSENT_LOWAT` of 256 KiB | 24.0, 19.1 | The same |
| Mapping an input at its fourth reader instead of its second | 21.9, 20.9, 20.8, 20.2 | 21.1, 20.1, 20.3, 19.6 |
| Hard links instead of an overlay | 21.4, 19.9 | The same |

CUBIC may save 2% on joint, but nothing on shuffle (20.2 against 20.3 s), and fleet took 46, 73 and 60 s against 45, 66 and 45 s. That
does not justify overriding a machine's setting.

On one machine, a sample of blocked threads showed syncs, and a discard for each removed directory of an overlay. Seconds for
`joint --workers 8 --cpus 2`, in three rounds with falling contention on the host:

| Variant | Seconds |
|---|---|
| Unchanged | 8.8, 6.0, 4.7 |
| The directories of overlays are reused | 9.9, 5.6, 4.7 |
| The same, and a batch waits for all its data and then syncs every file in parallel | 10.8, 4.8, 4.5 |
| Hard links instead of an overlay | 8.0, 5.4, 4.5 |
| `--no-sync` | 6.0, 1.4, 1.4 |
| Dask | 8.9, 5.3, 3.8 |

So two thirds of that time are the disk writes, which the peers omit. Large-objects moves the smaller input of each pair, as it
should, but each of its six levels waits for a sync. Only reporting outputs before their sync would change either, and a power loss
could then take an output that was reported as saved.

## 0.4.0 beside a minimal executor

The goal was 0.80 of 0.3.0's busy time with the same policy. **It is missed.** These builds have 0.3.0's policy, the changes of
[task-inputs.md](task-inputs.md), [empty-slots.md](empty-slots.md) and [page-cache.md](page-cache.md), early copies and the
one-pass cipher. They alternated on 16 one-core machines.

| Workload | 0.3.0: seconds | Mean busy | With the changes: seconds | Mean busy | Ratio of busy times |
|---|---|---|---|---|--:|
| joint | 28.8, 27.9, 30.3 | 23.0, 22.5, 22.7 | 27.9, 29.2, 25.0 | 22.4, 21.7, 21.5 | 0.96 |
| joint, under `perf` | 28.8 | 22.8 | 31.0 | 23.2 | 1.02 |
| half of full | 185 | 165 | 172 | 157 | 0.95 |

A minimal executor with the same hashes, cipher and syncs, and a layout made for this job, took 27.8 and 24.5 s and was busy for 17.4
and 17.8 s. Per worker, from the runs under `perf`:

| | 0.3.0 | With the changes | Minimal executor |
|---|--:|--:|--:|
| Bytes moved per byte | 0.38 | 0.39 | 0.34 |
| Tunnel, kernel workers and interrupts, s | 6.8 | 7.2 | 6.3 |
| Steal time, s | 4.1 | 4.4 | 3.1 |
| Tasks, s | 2.6 | 2.8 | 3.0 |
| The worker's threads, s | 6.8 | 6.1 | 5.1 |
| Of that: reading for checksums, mappings, evictions and deletes | 2.4 | 2.3 | 1.6 |
| Read from the disk, GB | 4.5 | 5.3 | 1.9 |

Two causes account for most of the difference.

- **It moves 14% fewer bytes.** The network and the steal time that it causes are about 11 s.
- **It keeps an output in memory until its first reader.** That saves 3 GB of reads and their hashes. It pays in fresh pages: 2.7 s
  on these machines when they were new, and 0.3 s after about 60 jobs, when their free memory was probably too fragmented to be
  returned to the host. A limit of 400 MiB did not reproduce that gain in the worker, and one of 2,000 MiB lost on half of full.

I had expected the second hash to be the largest item. In memory it costs only 0.1 s per GB. Most of the checksum's time is the
load from the disk, which the task would otherwise pay. The worker's threads would have to shrink by two thirds to reach the goal.

## One machine, in 0.4.0

Seconds on a quiet 32-core machine. The peers neither sync nor verify.

| Workload | 0.3.0 | 0.4.0 | TaskVine | Dask |
|---|---|---|---|---|
| `joint --workers 8 --cpus 2`, six runs | 2.7 to 4.6 | 3.3 to 3.9 | 2.9 to 3.5 | 3.2 to 3.5 |
| `large-objects --link-rate 100` | 9.4, 8.8, 9.2 | 9.7, 8.5, 9.4 | 7.9, 8.1, 8.0 | |

Eight `dd` processes took 4.8, 3.4 and 3.4 s to write joint's 5.2 GB with `O_DIRECT` and delete them, so joint is at the disk's
limit. Large-objects is still behind. It moved 0.15 to 0.17 bytes per byte, against 0.13 for 0.3.0 and 0.11 for TaskVine.

## On eight faster machines

The workloads were halved for 8 one-core machines, and the versions alternated. Mean busy seconds, and bytes moved per byte:

| Workload | 0.3.0 | New workers, 0.3.0's scheduler | New workers and planner |
|---|---|---|---|
| joint, before the last changes of [empty-slots.md](empty-slots.md) | 16.0, 14.7, 15.6 | 14.1, 14.3, 16.5 | 13.2, 12.6, 13.0 |
| joint, after them | 13.8, 13.3, 13.3 | 12.4, 12.4, 12.6 | 11.5, 11.6, 13.0 |
| half of full, before them | 111; 0.63 | | 94; 0.54 (under `perf`) |
| half of full, another seed, after them | 128; 0.70 | 96; 0.55 | 90; 0.49 |

With the same policy joint is at 0.93, so **the goal of 0.80 is still missed**. The 0.75 on half of full is one run that moved a
fifth fewer bytes, and is no evidence for the worker. The new workers do not send 0.3.0's scheduler their transfers' CPU time.

On one seed of joint the minimal executor was busy for 9.9, 9.9 and 10.0 s and took 12.8, 13.4 and 13.4 s. Just before it, handoff
was busy for 11.3, 11.3 and 11.8 s and took 12.6, 12.4 and 13.6 s. In an earlier pair of profiles, reading inputs back cost
handoff 0.7 s more, evictions 0.3 s and mounts under 0.1 s. It also moves 5% more bytes, which we estimate at 0.3 s. That adds up to
about the difference, but no experiment has confirmed it. The executor's larger cache cost its tasks 1.9 s of fresh pages while the
machines were new, against 0.2 s, and it was then busy for 13.5 s against 14.1 s.

## The difference, item by item

Both programs ran under `perf record -g` on the same 8 one-core machines, with one seed. Each sample is assigned by its process and
kernel stack. The figures are seconds per worker: for joint the mean of two alternating runs, and for half of full one run. The
executor had `--parts 4` on joint, and `--callers 4,6 --pull-mb=600 --claim-mb=3500` on half of full. Its annealing before the
start, 1.0 s on joint, is left out. These machines differ in speed by up to a factor of 2.

| Item | Joint: handoff | Executor | Difference | Half of full: handoff | Executor | Difference |
|---|--:|--:|--:|--:|--:|--:|
| Tunnel, interrupts and kernel workers | 4.48 | 3.94 | +0.54 | 35.1 | 33.8 | +1.2 |
| Steal time | 3.24 | 3.00 | +0.24 | 24.7 | 19.5 | +5.2 |
| Sockets, cipher, and the transfers' file calls | 1.19 | 0.70 | +0.49 | 8.9 | 6.7 | +2.2 |
| Reads and hashes for checksums | 1.44 | 0.97 | +0.47 | 9.2 | 7.4 | +1.8 |
| New pages for those reads | 0.94 | 0.35 | +0.59 | 3.9 | 5.5 | -1.6 |
| Evictions and deletes | 0.47 | 0.42 | +0.05 | 2.9 | 3.1 | -0.2 |
| New pages for the tasks' writes | 0.27 | 2.44 | -2.17 | 0.6 | 13.4 | -12.9 |
| The rest of the tasks | 2.32 | 2.49 | -0.17 | 13.9 | 14.2 | -0.4 |
| Syncs and the loop device | 0.73 | 0.61 | +0.12 | 4.4 | 4.5 | -0.1 |
| Other system calls: sandboxes, mounts, leases, thread wakeups | 0.85 | 0.29 | +0.56 | 4.8 | 1.7 | +3.1 |
| Other user code: the protocol, the state machine, the monitors | 0.47 | 0.02 | +0.45 | 3.4 | 0.6 | +2.8 |
| Other processes, and busy time without samples | 1.63 | 1.68 | -0.05 | 7.0 | 5.6 | +1.4 |
| **Busy** | **18.03** | **16.91** | **+1.12** | **118.6** | **115.9** | **+2.7** |
| Sent, GB | 1.06 | 0.87 | | 7.8 | 6.9 | |
| Read from the disk, GB | 5.2 | 1.9 | | 34 | 19 | |
| Makespan, s | 21.1, 20.7 | 22.0, 20.2 | | 126 | 162 | |

The rows form three groups:

| Cause | Joint | Half of full | Can the worker remove it? |
|---|--:|--:|---|
| More bytes moved (rows 1 to 3) | +1.3 | +8.6 | No. A GB costs 8.4 and 8.8 s against the executor's 8.8 and 8.7 s. Its layouts are written for this generator, and finish no sooner |
| The small page cache (rows 4 to 7) | -1.1 | -12.9 | It is a gain here. It becomes a loss of about 1 s on joint where the executor's new pages are cheap, as they were on the aged machines above |
| Isolation and fault tolerance (rows 10 and 11) | +1.0 | +5.9 | Only in part. Mounting the overlay is 0.05 and 0.2 s of it, and no system call exceeds 0.7 s on half of full |

Experiments on joint confirm this. Each gave handoff one or more properties of the executor, in one run:

| Variant | Mean busy | Worker's threads | Tasks | Read from the disk, GB |
|---|--:|--:|--:|--:|
| Unchanged: the machines' first job, two runs under `perf`, and the last run | 19.8, 18.5, 17.5, 16.4 | 6.2, 6.0, 5.3, 5.0 | 3.5, 2.8, 2.6, 2.5 | 5.0 to 5.3 |
| A cache of 1,536 MiB and direct downloads, under `perf`. **Worse** | 20.0 | 5.1 | 5.2 | 1.2 |
| Hard links, and no hash of an input that is in memory. **No gain** | 17.3 | 5.3 | 2.5 | 5.2 |
| Both | 17.7 | 4.4 | 4.6 | 1.3 |
| The executor, in three runs | 18.5, 15.3, 16.1 | 4.2, 4.0, 4.3, with its annealing | 5.9, 3.7, 3.6 | 1.8 to 1.9 |
| 0.3.0 | 20.2, 20.1 | 6.2, 6.3 | 2.7, 2.7 | 4.7, 4.6 |

With the executor's cache, the worker's threads approach the executor's, and its tasks pay for the new pages as the executor's do.
The final cache rule was busy for 17.2 and 18.0 s, which is 0.87 of 0.3.0's time. On half of full 0.3.0 took 155 s and was busy for
144.3 s, so that ratio is 0.82. Both include the new planner. **The goal of 0.80 is missed**, and here the executor itself reached
only 0.83 and 0.80.
