# The worker's cost per task

## Problem

The first working version ran the control workload (4,001 tasks, 20,501 small objects, 8 workers with 2 CPUs) in 15.9 s.
The goal is 2.7 s. That version already had the write-ahead log of [output-syncing.md](output-syncing.md), spawned with
`clone(CLONE_VM | CLONE_VFORK)`, and did its hashing, syncing and cleanup off the slot.

Every figure here is from a 32-core machine that other builds and benchmarks kept at a load average of 28 to 72. The file
system is ext4 without a journal, mounted with `discard`.

## Profiles

1. I expected spawning and syncing to dominate. `perf` showed 80% of 142 CPU seconds in `mkdir` and `openat`, and half of
   all samples in one spin lock. ext4 puts a new inode near its parent, so all sandboxes shared a block group. Without a
   journal, the allocator also skips recently deleted inodes, one by one, under that group's lock.
2. With `FS_TOPDIR_FL` on the job directory, ext4 spreads the sandboxes over its groups: 28 CPU seconds, and 7.3 to 8.9 s.
   `mkdir`, `unlinkat` and `close` now led. A task needs four directories and one per producer, and each allocates a block.
3. Emptied sandboxes are now kept, and their `in/PRODUCER` directories are renamed for the next attempt: 20 CPU seconds,
   and 1.8 to 2.7 s. No system call has more than 7% of the samples. A sandbox is reused only within its job, after a
   success in under a second that left no process behind.

## Each change by itself

One change at a time was switched off in the final code. `bench/run_benchmark.py control --workers 8`, five alternating
runs, load average 40 to 57:

| Variant | Median s | Runs | Runs of an earlier series, load average 51 to 72 |
|---|--:|---|---|
| **Everything** | 1.55 | 1.55, 1.50, 1.17, 1.98, 2.49 | 3.26, 3.46, 13.41 |
| Without `FS_TOPDIR_FL` | 6.51 | 8.06, 6.21, 6.51, 4.21, 7.97 | 6.87, 8.17, 9.03 |
| Without the write-ahead log | 4.33 | 3.82, 7.03, 4.33, 3.64, 4.52 | 6.09, 5.70, 12.71 |
| Without sandbox reuse | 2.17 | 2.68, 5.05, 1.95, 1.68, 2.17 | 20.04, 7.46, 1.96 |
| Without holding reports | 2.02 | 7.35, 13.11, 1.60, 2.02, 1.74 | 3.50, 3.86, 8.24 |
| Without preparing sandboxes before their slots are free | 1.71 | 3.12, 1.62, 1.65, 1.71, 2.23 | 6.86, 3.02, 9.01 |

The first two gains are clear. The other three are no larger than the noise. Outliers hit every variant; other users of
the disk are the likely cause, which I did not confirm. Step 3 above suggested a factor of four for reuse, and this
comparison supports only 1.4.

A worker with a backlog of short attempts holds its reports for up to 12 ms, so that the scheduler reads fewer frames. I
expected a large cut in the scheduler's CPU time. In four alternating runs it went from 72, 99, 100 and 113 to 95, 92, 96
and 91 microseconds per task, which shows no clear gain. The makespan was lower in all four (median 2.54 against 2.04 s),
so it stays.

## Large objects

In a profile of `independent --workers 4 --size-scale 1 --scale 0.75`, the workers' threads other than the data port took
8.5 CPU seconds and the tasks 8.0. The workers' largest known items were `unlink` (1.8 s), starting writeback (1.4 s) and
XXH3 itself (0.7 s). Each byte is read once for its checksum and once per consumer. `mmap` does not make that cheaper; see
[task-inputs.md](task-inputs.md). A put of 5 GB and its consumer left the worker with a peak RSS of 11 MB.

## The additions of 0.3.0

Each attempt now has a `TMPDIR`, reports its start and its usage, and gets small inputs as private copies. Without the copies, 1,000
runs of `/bin/true` made 153 system calls each in all processes, against 132 in 0.2.0. `TMPDIR` accounts for about half of the
difference, although the directory is kept with the sandbox and only renamed. No attempt scans `/proc`: its processes are found from
the worker's own children.

`openat` was the worker's most expensive call, at 9% of all samples, because of ext4's inode allocation. A reused sandbox therefore
keeps its two logs and two lists as empty files. At a load average of 48 to 66, the median of five runs went from 2.54 s
(2.14 to 3.39) to 2.28 s (2.09 to 3.39), which is within the noise. The first version emptied a log that `handoff logs` was still
reading; a file is now kept only if a write lease shows that nobody has it open.

With everything, on a quiet 32-core machine and alternating with 0.2.0:

| Commit | Median s | Range | 0.2.0 | Range |
|---|--:|---|--:|---|
| 14ee515, with the old scheduler, 9 runs | 1.23 | 1.07 to 2.36 | 1.44 | 1.18 to 1.96 |
| 52d46a3, with the new one, 7 runs | 1.40 | 1.28 to 1.47 | 1.32 | 1.16 to 1.45 |

The second series had less noise, and each of its pairs was slower, with 10% more CPU time.

## Reusing the inodes of input copies

A profile on ten busy cores gave the creation of the copies 4% of the samples, and I guessed that reuse would not pay. On 32 quiet
cores the workers' `open` had 38%, against 22% in 0.2.0: the allocator skips recently deleted inodes, so its cost rises with the rate
of tasks and from each run to the next.

1. Four small changes, measured only together: no access times below `jobs/`, path lists overwritten in place, no copy of the
   inherited environment, and at most one `statvfs` per 10 ms for deletes on a disk with ample space. The median of six runs went
   from 1.38 to 1.30 s, with 0.2.0 at 1.23 s. Two later series were too noisy to show a difference.
2. `link` and `unlink` instead of `rename` for outputs, to avoid the file system's rename mutex: 1.26 s and 3% more CPU time. Not kept.
3. A reused sandbox keeps one input copy per producer directory as an empty file, unless the task has linked it or it is open. The
   file is renamed within its directory, which does not take that mutex.

Three successive series of six runs in rotating order, `control --workers 8`, with the CPU time of all processes:

| Series | 0.2.0: median s (range), CPU s | With 1 | With 1 and 3 |
|---|---|---|---|
| First | 1.15 (1.10 to 1.37), 22.1 | 1.13 (1.06 to 1.47), 22.4 | 1.12 (1.02 to 1.28), 21.6 |
| Second | 1.78 (1.54 to 2.02), 37.7 | 1.92 (1.62 to 2.77), 44.2 | 1.31 (1.20 to 1.45), 27.1 |
| Third | 2.24 (1.01 to 2.92), 48.7 | 2.86 (2.36 to 3.82), 70.5 | 1.84 (1.63 to 2.20), 39.4 |

## Cheaper overlays, in 0.4.0

With objects of 1 kB to 1 MB and a shared reference, nearly every attempt gets an overlay, and 0.3.0 used 40 to 55% more CPU time
than 0.2.0. A profile showed `mkdir` first, then the mount, the removal of the directories and the unmount.

1. The overlay covers `work/` itself, so its sandbox returns to the pool with the directories of the layers. One whose `out/` or
   `TMPDIR` has received attributes of the overlay is not reused, because a redirect would show up in the next attempt.
2. An input of up to 64 KiB is written to the overlay's tmpfs, which needs no link, lease or redirect.

Microseconds of CPU time per task on a four-core virtual machine, as medians of three alternating runs of 801 tasks, with a
reference of 2 MB. The children are the tasks and the process that mounts the overlay.

| Variant | Worker's threads | Children |
|---|--:|--:|
| 0.2.0 | 3,670 | 2,960 |
| Before | 5,930 | 3,960 |
| 1, and no second hash | 4,250 | 4,690 |
| 1 and 2, up to 256 KiB | 4,000 | 5,370 |
| **1 and 2, up to 64 KiB** | 3,580 | 4,350 |

The final code, as medians of six runs in rotating order. Each cell has the worker's threads, and the total with the children.
Single runs differ by up to 30%. A first series in a fixed order put control at 2,830, because each run leaves deleted inodes
that the next one's allocator must skip. The table above has that bias against its later rows.

| Objects, reference | 0.2.0 | 0.3.0 | 0.4.0 |
|---|---|---|---|
| 1 kB to 1 MB, 20 MB | 3,450; 7,370 | 5,700; 10,810 | 3,570; 9,010 |
| 1 kB to 1 MB, 2 MB | 3,750; 6,900 | 5,490; 9,350 | 3,590; 7,930 |
| 1 to 20 kB, 2 MB | 2,980; 5,560 | 3,480; 5,600 | 2,850; 5,810 |
| 1 to 20 kB, 1 MB (control) | 2,240; 3,850 | 2,580; 4,100 | 2,340; 3,780 |

The worker's own threads are within 5% of 0.2.0's. **With the children, the first two shapes still cost 15 to 22% more.** That is
the price of ordinary files, where 0.2.0 gave hard links: the kernel creates and removes six inodes for each mount. A mount that
outlives its attempt would avoid that, but overlayfs leaves changes to the layers of a mounted overlay undefined.

A later comparison ran the first shape on each of 8 one-core machines, with one worker on each. There the worker's own threads miss
0.2.0's figure too. Means of the threads and of the total:

| Runs of each | 0.2.0 | 0.4.0 | 0.4.0 with hard links instead of an overlay |
|--:|---|---|---|
| 16 | 2,520; 5,260 | 2,980; 6,500 | |
| 8 | 2,360; 4,910 | 2,880; 6,230 | 2,860; 5,460 |

So the overlay explains about 60% of the difference in the total. The rest was not isolated.

## The rest, isolated

The first shape ran as one job on 8 one-core machines, with 400 tasks for each. Microseconds per task, as medians of three runs:

| | Worker's threads | With the children | The whole machine |
|---|--:|--:|--:|
| 0.2.0 | 3,730 | 7,330 | 9,900 |
| 0.4.0 | 4,380 | 8,780 | 11,330 |
| 0.4.0 with hard links instead of an overlay | 4,030 | 7,480 | 9,730 |

**The goal is missed by 17 to 20%.** Without the overlay the total is within 2% of 0.2.0's. One profile of each version differed by
1,300 µs per task:

| Item | µs |
|---|--:|
| Mounting the tmpfs and the overlay | +440 |
| The namespace, its process, and the unmounts, most of it on the worker's threads | +520 |
| The entries on the tmpfs | +230 |
| The task's lookups through the overlay | +240 |
| Interrupts, which free the mounts' memory | +120 |
| Checking the page map of the reference | +130 |
| Not hashing the reference for each task | -170 |
| Fewer links and unlinks | -220 |

The following gained nothing. The figures are the medians of three runs on four cores of a shared machine, with the children:

| Variant | µs |
|---|--:|
| 0.2.0 | 6,030 |
| Unchanged | 7,530 |
| `SCHED_BATCH` | 7,750 |
| Logging outputs of up to 256 KiB, or 16 KiB, instead of 64 KiB | 7,650; 8,130 |
| Copies instead of an overlay up to 4 MiB | 8,130 |
| No small files on the tmpfs | 8,080 |

Keeping a namespace and its tmpfs with a reused sandbox might save 400 µs, by our estimate, and was not built. Hard links would meet the
goal for the total, but `gunzip` would then fail on an input. So the overlay stays.
