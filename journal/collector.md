# Collecting results and resuming

## Problem

A worker may delete a result once the scheduler has journaled its delivery, so the collector must confirm only what is
durable in the user's directory. It must also survive being killed at any point, never overwrite a user's file silently,
and add little to the makespan, both for ten small results and for tens of thousands.

## Design

Three stages run concurrently: one thread lists results with a long poll, four threads download into
`.handoff/partial-CLUSTER-JOB`, and one thread installs whatever arrived during its previous sync. An install syncs the
files, appends their manifest lines, renames them, syncs the directories, and only then confirms.

- **The manifest line precedes the rename.** In the other order, a crash between the two leaves a file that the job does
  not own, and the next `collect` would refuse to continue. The price is that a line does not prove the file's bytes, so
  `--resume` hashes every result. It has to anyway, because users edit files.
- **Permission to overwrite is in the manifest**, not in the process, so that `collect` can continue a detached
  `run --resume`. Granting it to every job that passed the check at submit was rejected: two jobs that are submitted to
  one empty directory both pass that check.
- **Requests carry the cluster id.** Checking it only in replies was the first design. A confirmation repeated across a
  restart on an empty state directory would then already have been applied to another job 1.

## How to sync a batch

Seconds for `handoff collect` of a job whose tasks had finished, with 4 workers on one machine and one ext4 disk, three
alternating runs. The machine was very busy (load average about 60 on 32 cores, with other builds writing to the same
disk), so only large differences mean anything.

| Results | `fsync` each, 8 threads | One `syncfs` | `fsync` up to 64 paths, else `syncfs` (0.1.0) |
|---|---|---|---|
| 10 of 1 kB | 0.051, 0.051, 0.044 | 0.182, 0.114, 0.083 | 0.046, 0.036, 0.046 |
| 20,000 of 1 kB | 10.3, 6.8, 9.6 | 4.5, 17.5, 2.2 | 7.6, 32.1, 7.1 |
| 20 of 50 MB | 0.95, 0.97, 1.06 | 1.08, 0.97, 1.01 | 1.11, 0.80, 1.02 |

`syncfs` waits for everyone's dirty data. That makes it two to four times slower for the small batch, which is the one at
the end of a job, and it probably explains the 17 s and 32 s runs. For large batches it gave the best runs and the worst,
so the threshold of 64 was a guess. Any directory result also took a `syncfs`, which saved listing its entries.

That was wrong. In a fault test beside several compilers, a directory of two small files blocked the collector for 65 s (by
the files' timestamps), and the test timed out. So the collector now calls `fsync` on every file and directory, on up to 32
threads. Only a tree with a symbolic link still takes a `syncfs`, because a link cannot be opened for an `fsync`.

Milliseconds for the same command on an idle machine, three alternating runs of `bbcb514` and of its successor with this
change. "Dirty" means that `dd` had just written 4 GB to another file.

| Results | 0.1.0's rule | `fsync` each (chosen) | 0.1.0's rule, dirty | `fsync` each, dirty |
|---|---|---|---|---|
| 10 of 1 kB | 22, 26, 36 | 34, 36, 37 | 22, 27, 36 | 39, 39, 34 |
| 1,000 of 1 kB | 171, 190, 168 | 356, 258, 252 | 1,100, 1,102, 1,157 | 233, 225, 224 |
| 20,000 of 1 kB | 1,545, 1,748, 2,555 | 3,180, 3,474, 5,200 | 3,884, 4,245, 6,352 | 4,045, 5,202, 6,638 |
| 20 of 50 MB | 634, 645, 726 | 556, 700, 685 | 682, 650, 674 | 639, 650, 761 |
| A directory of 2 files | 22, 27, 33 | 19, 30, 30 | 967, 817, 998 | 21, 23, 28 |
| A directory of 10,000 files | 584, 704, 608 | 903, 1,021, 981 | 1,313, 1,472, 1,556 | 896, 986, 1,073 |

The price is a factor of two for a backlog of small results on a quiet disk, or about 90 µs per result. That cost is bounded
by the job, whereas the wait for other programs has no bound.

## Resume

A task is skipped if all of its results are current and come from one attempt, and every output that a running consumer
reads is such a result. One pass in reverse topological order decides this. The stricter rule, that everything downstream
of a task that runs again is outdated, would protect against a random splitter. It was rejected because adding one sample
reruns the reference index, which would then realign every sample. [resume-audit.md](resume-audit.md) continues from here.

## Start-up

| Command | Cost |
|---|---|
| `handoff put` up to its first check, through the argument parser | 3.40 million instructions (callgrind) |
| The same with the shortcut in `main` | 1.61 million, of which 1.36 million register Protocol Buffers descriptors |
| `run` of one `true` on a running cluster | 16 to 29 ms, median 19 (20 runs, busy machine) |
| `run --local 4` of one `true` | 225 to 381 ms (10 runs, busy machine) |

The descriptors could go with the lite runtime, but `--json` and the tables use reflection.

## A bug that a test found

The uploader ignores the failure of a push once the scheduler has named a new target, because reporting it would cancel
the new push, and so on without end. At first it ignored every such failure. A file that had changed since it was hashed
was then pushed forever, since the worker's own report always reached the scheduler first. The uploader now rehashes the
file after a mismatch, and a local cause is fatal whether or not the push was superseded.
