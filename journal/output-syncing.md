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

The log is not charged to the disk limit. It holds about 32 MiB at most and is used only while 256 MiB of the limit are
free. If an append fails, the files are synced directly.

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
