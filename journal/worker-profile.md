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
