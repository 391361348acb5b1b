# Imports, and the worker's storage orders

## Problem

In 0.5.0 every entry of `[files]` came from the submitting machine, and all of them had to fit on the workers twice. The manual told
users to fetch bulk reads in the first task of each sample. That task holds its CPUs while it waits for the network, fetches again in
every retry, uses its retries during an outage, and hides the source's version from `--resume`.

## An import is a task

| Option | Why not |
|---|---|
| An upload whose bytes a worker fetches | An upload needs its checksum at the submit, so the client would read every byte. It is also placed at once and kept twice |
| A download with a URL as its source, as for a stored copy | That needs the checksum too |
| **A task without inputs** | It inherits admission, placement, reruns and the resume plan, and its first commit establishes the checksum |

It keeps the template of a `[files]` entry, so names, labels and matching are those of an upload, and one column can mix paths and
URLs. A side table has its URL, size and version. An import that nothing reads is an upload without consumers, which finishes at
once. So a resume needs no rule for skipping it.

The first version relied on the version alone to rule out a rollback. A test that rewrites a file and restores its modification time
showed the hole: after a loss, the second import had other bytes, and its readers were run again on a source that the fingerprint did not
describe. The scheduler now compares the checksum of a repeated import with that of its commit, and fails the task.

`rerun = "equivalent"` would also exclude rollbacks, but a resume would then skip the comparison of digests that catches such a file
between two jobs.

A missing source or a refused credential uses retries, because one worker may lack the mount or the credential, and the usual rule
then suspends that worker. Waiting without end, as for a write, would let a job hang if no worker has the credential.

## How far ahead

An import takes no CPU slot, so only admission would stop it, at full disks. The options that were considered:

| Option | Problem |
|---|---|
| One slot per import | CPUs idle during downloads, as with a fetching command |
| Limit the imports that run | If the readers wait, as for an index of the reference, finished imports pile up |
| Make an import ready only when its reader waits for nothing else | Admission needs the first open task of the serial order to be ready |
| **Limit the readers that wait** | A worker imports while the readers of its imports that have not started, and its running tasks, fill its CPUs less than twice |

Counting readers instead of imports makes both files of a pair, or the 5,000 inputs of one gather, count once. An import that precedes
the first waiting reader in the serial order is always allowed, because that reader may descend from it.

Measured on real processes: 80 samples with two files of 1 MiB, each request delayed by up to 0.4 s, tasks of 0.4 s and 0.1 s, and
4 workers with 2 CPUs. The ideal is 5 s. The machine had a load of over 30 on 32 cores, so the times are noisy, and the bytes are not.

| Variant | Seconds, three alternating runs | Peak MiB on a worker | MiB moved between workers, of 160 |
|---|---|---|---|
| The command fetches with curl | 10.0, 17.5, 20.5 | 4 | 0 |
| Imports, only limited to 32 assigned per worker | 6.3, 7.0, 18.1 | 34 to 36 | 2, 8, 18 |
| Imports, two waves ahead | 6.0, 7.6, 6.1 | 9 to 11 | 9, 10, 6 |

## Looking up 20,000 sources

| Sources | `validate` |
|---|---|
| Files | 0.5 s |
| MinIO on loopback, one HEAD each, 32 at a time | 1.1 s |
| The same through the tests' Python proxy, which stands for a slow endpoint | 16.4 s |
| Through that proxy, with one listing | 1.0 s, and 20 requests |

A directory with at least 256 sources is listed. A listing's pages follow each other, so it is abandoned at four keys per source.
Sources in directories of their own still take one request each.

With at most 8 assigned imports per worker, 20,000 imports of a few bytes and their readers took 22 to 43 s on two workers, against 11 s as
uploads. Each import stays assigned during its sync and its report. With 32 assigned and 8 running they take 12 to 14 s.

The worker hashes an import after its download, like any output. A file of 2 GiB took 3.0 to 3.9 s until its reader had run, against
2.4 s for `cp` and `sync`, so hashing on the way was not built.

## A write that lands late

A paused worker's upload can complete after another worker has deleted the job's prefix.

| Option | Problem |
|---|---|
| The scheduler waits for that worker before it deletes | The worker may never return |
| The worker records its open writes on disk, and deletes them at its next start | Restored from an older copy of its directory, it would delete a copy that has since been journaled |
| **Each order has a URL of its own, and the worker deletes that of a cancelled order** | It needs nothing from the scheduler, and a late delete is harmless. For a worker that dies first, the scheduler deletes the prefix again when it returns |
