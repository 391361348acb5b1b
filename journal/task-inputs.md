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
