# Presenting inputs to tasks

## Problem

A consumer that writes to its input, even as root, must not change what another consumer gets. File modes do not stop
root. Every input is also verified before its consumer starts, so one pass over its bytes is the floor.

## Options

A C++ loop presented files from the page cache of ext4 and removed them again, including one XXH3 pass. The figures are
microseconds of wall time per input, for two runs. The machine (32 cores) had a load average of 55.

| Method | 6 KB | 1 MB | 6 MB | 100 MB |
|---|--:|--:|--:|--:|
| Only the checksum, with `read` | 11, 6 | 136, 110 | 755, 499 | 16,609, 8,622 |
| Only the checksum, with `mmap` and `MADV_POPULATE_READ` | 24, 21 | 168, 150 | 970, 706 | 17,421, 11,718 |
| **Hard link and read lease** | 61, 45 | 166, 150 | 847, 518 | 16,799, 8,501 |
| Copy | 107, 76 | 606, 579 | 3,502, 3,051 | 64,479, 63,630 |
| Read-only bind mount | 805, 847 | 1,203, 1,238 | 2,343, 2,023 | 17,162, 12,498 |

- **Copies** cost four to six times as much at 6 MB, and count twice towards the disk limit.
- **Bind mounts** add about a millisecond per input, most of it waiting and not CPU time. They need privileges or user
  namespaces, and a task that writes to its input fails instead of working.
- **Reflinks** were not measured, because ext4 has none.
- I expected `mmap` to hash faster because it saves a copy. It was slower at every size, so the checksum uses `read`.

## Choice

An input is a hard link, and the worker holds `F_SETLEASE F_RDLCK` on it. An open for writing then blocks, also for root,
and the worker gets `SIGIO`. It copies the replica to a new inode and lets the writer have the old one.

The kernel does not say who the writer is. If one attempt is running on that inode, it continues. If several are, all end
with `INPUT_WRITTEN`, which uses no retry, and run again with private copies. To make that rare, an input of up to 256 KiB
is copied if it is already linked elsewhere. If the copy for the store fails, the attempts are killed and the lease stays,
so that the replica survives. Where no lease is granted, the input is copied.

The same call guards outputs: it fails while any process has the file open for writing, and the output is then copied
instead of renamed.

## What went wrong

- `truncate(1)` opens with `O_NONBLOCK` and gets `EAGAIN` instead of waiting. A command that fails after a lease break is
  therefore reported as `INPUT_WRITTEN`. The first version relied on the signal for that, and the task sometimes exited
  before the signal was handled. The worker now queries the attempt's leases after a failure.
- `chmod` breaks no lease. The mode is restored whenever a replica is linked.

## Second design: ordinary files, and a verification that is reused

### Problems

- `open(path, O_RDONLY | O_TRUNC)` breaks no read lease, so another consumer read an empty file and succeeded.
- `gunzip` refuses a file with two links, and `tar` notices the change time that another task's link sets.
- Twelve readers of one reference cost 13 passes over it, or 26 if it was a directory.
- Each lease needs a descriptor, so a large gather copied the rest of its inputs.

### Calls that change a file

| Call | What notices it on a hard link |
|---|---|
| `open` for writing, which `write`, `ftruncate`, `fallocate`, `copy_file_range` and a writable shared mapping need | The lease, beforehand |
| `truncate` | The lease, beforehand |
| `open` with `O_RDONLY` and `O_TRUNC`, also through `/proc/self/fd` or another link | The size, before any user of the file commits. It cannot grow again without a lease break |
| Any of these on a file beyond the descriptor limit | inotify and a brief lease, before any user commits |
| `chmod`, `utimensat` | They change no bytes, and are undone. If several attempts run on the file, a changed time restarts them with copies |

Behind an overlay, all of them change a private copy.

### Measurements

`bench/measure_staging.py` runs a chain of empty tasks on one worker. These are milliseconds per task, in three alternating
runs on an otherwise idle 32-core virtual machine with ext4, and the worker's passes over the reference, including the one
that stored it. The builds also differ in how they start processes and reuse sandboxes.

| Reference, readers | 0.2.0 | Hard links | Overlay | The change that the row shows |
|---|---|---|---|---|
| 10 kB, 500 | 4.5, 4.2, 4.7 | 3.9, 4.3, 4.7 | 3.8, 4.3, 4.4 | Small inputs are copied in both modes: no measurable cost, and still one pass per task |
| 2 MB, 500 | 4.9, 5.2, 5.2; 501 passes | 4.6, 4.2, 5.0; 4 | 5.8, 6.1, 6.4; 4 | An overlay costs 1.5 ms per attempt |
| 500 MB, 12 | 84, 93, 99; 13 | 36, 34, 37; 3 | 33, 39, 40; 3 | Reusing a verification |
| 500 MB directory, 12 | 261, 282, 286; 26 | 65, 65, 64; 5 | 43, 48, 52; 4 | Sharing the unpacked tree as well |

`control`, whose inputs are small enough to be copied, took a median of 1.23 s in nine runs (1.07 to 2.36), against 1.44 s
(1.18 to 1.96) for 0.2.0. The slow runs of both coincided with waits for the host's CPUs, so this shows no difference.

### Choices

- **An overlay with metadata-only files.** A plain overlay shows the link count of the lower file. A metadata-only file on a
  tmpfs has its own link count and times, and shares the page cache of the file that it redirects to.
- **Copies for small inputs**, because they cost less than a mount.
- **A mapping proves that pages stayed in memory.** `mincore` also counts a page that was evicted and read again. An evicted
  page leaves the worker's mapping and does not return, which `/proc/self/pagemap` shows. Only the second reader creates the
  mapping, because most objects have one.
- **Reflinks for two readers only.** The first version gave one to every reader. A reflink has its own page cache, so each
  needs its own pass over the disk, which is the cost that this design removes.

### What went wrong

- A process with threads cannot enter a user namespace, so a child mounts the overlay. The supervisor took that child for a
  task and stopped it, because a starting worker has no lease. Under load, 9 workers of one test run hung. The supervisor now
  stops no process in the worker's own session.
- The overlay first covered only the working directory, so a rename from `TMPDIR` to `out/` would have crossed a mount.
- Attempts are staged before a slot is free, so a verification could be hours old when the command started. After a wait of
  more than a second, it is now renewed. For an input with one reader that is a second pass.

## Third design: one hash each time that a byte enters memory

### Problem

The first reader of a replica hashed it again, although the worker had just hashed it as an output or a download. A second
reader of an evicted replica loaded it through `MAP_POPULATE`, which reads single pages.

### Measurements

CPU seconds per GB, for files of 6 MB in the page cache of ext4, on the 32-core machine:

| Step | |
|---|---|
| `read` and XXH3 | 0.08, 0.13 |
| Map, check the page map and unmap | 0.12, 0.14 |
| XXH3 of the mapping | 0.06, 0.09 |

**My first plan was to keep a mapping from the first hash on.** That proof costs as much as the pass that it saves, and it makes
the worker's resident memory as large as the page cache.

### Choice

A page returns from the disk only when a process reads it. So the store adds a one-shot inotify watch for reads and writes
after the first hash. If that watch still exists, and `cachestat` counts every page, the pages are the ones that were hashed.

- A download is hashed before it is written, so its pages must all still be dirty when it ends.
- A read through a mapping raises no event. So the proof serves only the first attempt, and later ones use the mapping as before.
  A program outside the worker that maps an evicted replica within that minute goes unnoticed.
- The data port's reads end the proof too, because inotify does not name the reader.
- A file that is not cached is read, and only its next reader maps it.
- The inputs of one attempt are verified on up to 8 threads. This was not measured by itself.

The first two rows in [page-cache.md](page-cache.md#which-rule) show the gain on joint, together with that entry's. It is small there,
because those machines evict most replicas before their first reader.

### Reflinks

They were a fourth method, for the first two readers of a file where there is no overlay. It is removed, and every copy of at
least 1 MiB tries a reflink instead. On XFS and Btrfs such a worker now behaves as on ext4: `gunzip` fails on a hard link and
succeeds in the retry. That costs an attempt, and saves those readers a pass over the disk. No test had covered the method, and
the change was not timed.

The other guards stay. Without leases, a write would destroy a replica that may be irreplaceable. Without inotify, a gather
beyond the descriptor limit would copy its inputs. Without the page map, every task would hash its reference.

## Fourth design: copies instead of leases

A lease [could not protect saved bytes](bug-task-writes-to-replica.md), so a task without an overlay now gets a private or a shared copy. The lease remains for a disk without room
for one, and lets no writer through.

Three alternating runs on the 32-core machine with ext4, at a load average of 22 to 63. The workers had no privileges and no user namespaces.

| `bench/measure_staging.py`: ms per task; passes | 0.6.0 | Copies |
|---|---|---|
| 10 kB, 500 readers | 7.2, 6.4, 7.7 | 15.8, 7.4, 7.8 |
| 2 MB, 500 readers | 6.9, 8.0, 8.4; 3.3 | 8.0, 7.6, 11.0; 5.3 |
| 500 MB, 12 readers | 51, 44, 54; 2 | 71, 73, 76; 4 |
| 500 MB directory, 12 readers | 74, 71, 80; 5 | 72, 74, 81; 5 |

| `bench/run_benchmark.py full --workers 4 --size-scale 0.1`, which writes 12 GB | 0.6.0 | Copies |
|---|---|---|
| Makespan in seconds | 12.5, 12.8, 12.5 | 11.6, 16.1, 13.3 |
| Peak of one worker's disk in MB | 1,594, 1,440, 1,800 | 1,745, 1,953, 1,938 |

A reference costs two copies per worker, whatever the number of its readers. Most copies of that campaign are deleted before they reach the disk. With inputs larger than memory, each is also
written and read again, which was not measured, and nor were reflinks or the full size.
