# Syncing outputs

## Problem

An output is synced before it is reported. The control workload writes 20,501 objects of about 6 KB through 8 workers on
one disk and should take under 2.7 s, which is 7,600 durable objects per second.

## Options

A C++ loop created, wrote, synced and unlinked files on ext4 without a journal, on a virtual disk that other work was
using (load average 14 to 17).

| Method | 8 processes, batches of 12 files of 6 KB: files/s, two runs | 1 process, batches of 6 files of 6 MB: MB/s, one run |
|---|--:|--:|
| No sync | 106,957, 61,214 | 1,526 |
| `fdatasync` each, then `fsync` of the directory | 4,375, 3,564 | 513 |
| `sync_file_range` on all first, then the same | 4,611, 5,527 | 540 |
| One `syncfs` | 2,775, 5,086 | 395 |
| Also append the bytes to one log, and `fdatasync` only that | 24,177, 25,179 | not measured |

No way of syncing the files themselves reaches the goal. I had expected `syncfs` to win for small files. It did not, and
it also waits for everyone else's dirty pages.

## Choice

One thread per worker syncs everything that arrived during the previous sync, after the task has left its slot.

- Replicas of up to 64 KiB go to a write-ahead log in the job's directory. Their files stay unsynced. After 3 s, or when
  there are 8 segments, the replicas of a segment that still exist are synced and the segment is deleted. A replica that
  is consumed within that time never reaches the disk as a file. A restart replays the segments.
- Larger replicas get `sync_file_range`, `fdatasync`, and one `fsync` of the directory per batch.

The log has a fixed share of the disk limit ([disk-limit.md](disk-limit.md)). If it is full or an append fails, the files are synced directly.

## Result

`bench/run_benchmark.py control --workers 8`, five alternating runs, with a load average of 40 to 57:

| Variant | Median s | Runs |
|---|--:|---|
| Without the log | 4.33 | 3.82, 7.03, 4.33, 3.64, 4.52 |
| **With the log** | 1.55 | 1.55, 1.50, 1.17, 1.98, 2.49 |
| `--no-sync` | 1.77 | 2.02, 1.10, 1.24, 1.77, 2.66 |

With the log, `--no-sync` gains nothing measurable on small objects. On large ones it saves the disk write of every
replica that is deleted before the kernel writes it back (the table above: 1,526 against 540 MB/s). It stays off, because
a power loss could then lose an object that was reported as saved.

## Large objects on one shared disk

Joint writes 5.25 GB and downloads 0.39 bytes per byte, so 8 workers on one machine sync 7.3 GB on one disk. I expected late
writeback, and outputs that wait behind the syncs of downloads, to cost time. Commit 10cd156 has both changes. The figures are
seconds, from three alternating runs on an idle 32-core machine, of `joint --workers 8 --cpus 2` and of
`large-objects --link-rate 100`.

| Variant | joint | large-objects |
|---|---|---|
| **Before** | 4.41, 5.49, 5.67 | 10.62, 9.79, 9.89 |
| Writeback starts before the hashing and during a download; downloads have their own sync thread | 6.22, 6.00, 5.35 | 10.84, 10.30, 9.77 |
| Only the second thread | 6.26, 5.72, 5.32 | 10.24, 13.92, 10.09 |
| Only the early writeback | 6.85, 5.98, 5.43 | 13.64, 10.99, 11.35 |
| Both, and large downloads are never synced (not safe) | 4.97, 4.23, 4.43 | 10.56, 10.35, 13.21 |

Neither change gained anything, and both were removed. Only fewer bytes help: joint already runs at 1.3 GB/s. The earlier 7.3 s
and 12.9 s came from a busy machine. After the removal, joint took 4.70, 5.30 and 5.69 s against 3.46, 5.01 and 5.39 s before.
Each of these six alternating runs was slower than the previous one, so they show no difference between the versions.

Unsynced downloads would save a quarter of joint's time. The scheduler would then have to know which copies are durable, in
eviction, drains, second copies and the inventory after a restart, because it must never drop the last durable one. That was
not built. It gains nothing where tasks outlast the kernel's 30 s until writeback, or where the disk is not the limit.

## Many small files

A checkpoint syncs up to 1,024 replicas, each with a flush of the disk's cache. They now run on one thread per 8 files, at most
16. Submitting 10,000 input files of 3 bytes to 3 workers took 5.6, 4.7 and 12.9 s before and 2.8, 2.3 and 9.8 s after
(alternating, load average 47, with 10cd156's other changes, which do not affect files this small).

## Cache copies, and what is left

Since 0.3.0 a download is not synced unless a promise rests on it. On an idle 32-core machine, in seconds:

| Workload | 0.2.0 | With cache copies | TaskVine | Dask |
|---|---|---|---|---|
| joint over loopback | 3.71, 4.75, 5.56 | 3.69, 4.15, 3.84 | 3.85, 4.67, 3.31 | 3.52, 3.68, 3.44 |
| large-objects | 11.5, 10.9, 13.8 | 13.5, 11.2, 14.4 | 10.4, 8.8, 11.2 | |

The second column also has the new scheduler and data port. To see whether another way of syncing would help, 8 processes
wrote batches of 12 files of 1.5 MB on a busy machine. GB/s in two runs:

| After `sync_file_range` on the batch | Files stay | The previous batch is deleted |
|---|---|---|
| `fdatasync` in turn (unchanged) | 2.24, 1.98 | 1.53, 1.13 |
| `fdatasync` on 12 threads | 1.97, 1.66 | 1.35, 1.20 |
| Only wait for the writes (not safe) | 1.92, 1.64 | |

The flushes cost nothing measurable. The limit is the disk's bandwidth, less the discards that this file system issues for
each delete, and joint's 5.25 GB in 3.8 s are at that limit. The peers write nothing to the disk in that time.
