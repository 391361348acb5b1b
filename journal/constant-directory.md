# The same working directory for every attempt

## Problem

samtools writes the absolute path of the reference into each CRAM header. That path was in the attempt's sandbox, so every rerun
had other bytes and rolled its consumers back. The path comes from `getcwd`, so only a mount can change it: a symbolic link or `$PWD` does not.

## The mount point

A worker without privileges cannot create a directory in `/`. The options were decided by their cases, and only the last was built.

| Option | Result |
|---|---|
| An existing directory, such as `/mnt` | Hides the user's data there |
| A directory in `/tmp` | Its owner can rename it, and so redirect another user's tasks. A cleanup of `/tmp` detaches the mounts of running tasks. A name with the user's id is not constant |
| A new root with `/handoff` and a bind mount of each entry of `/` | `pivot_root` fails on diskless nodes, and `chroot` forbids nested containers. Each attempt copies every mount twice, and `rename` between two top-level directories fails |
| **A read-only tmpfs over `/var/opt`, with its entries bound again** | Chosen. The file system standard requires that directory, and it is nearly always empty |

The whole sandbox is bound, so that the lists have constant paths too. `TMPDIR` leads through the same mount, because `rename` and `link` fail
between two mounts of one file system.

## Tasks that keep the real path

A daemon such as Docker's does not know the constant path, and a user namespace disables set-user-ID programs. Tasks with a `wrapper`, with
`copy_inputs` or with the name of such a program already had no namespace, and still have none. A retry had none either, which rescued
a script that hides such a program. Keeping that would give the output of every first retry other bytes, and dropping it would fail
jobs that used to finish. So the third attempt is the first without a namespace.

## Cost

A namespace is kept with its idle sandbox, so a short task only calls `setns`. It is replaced when a task has mounted something in it, when the worker's
mounts have changed, because those need not propagate, and when `/var/opt` has changed.

The table has the CPU seconds of a worker with 8 CPUs and of its tasks, for 4,001 small tasks. They are medians of five alternating runs on a machine with
a load of about 60, where single runs differed by up to 14% and the wall times by a factor of two.

| Tasks | Before | After |
|---|--:|--:|
| `echo a > out/x`, and the worker is root | 15.5 | 16.3 |
| The same, with a user namespace | 16.0 | 15.9 |
| `install -d -m700 out out/x`, whose sandbox cannot be reused, as root | 20.7 | 25.0 |

So a new namespace costs about 1 ms. A task pays that if its predecessor in the sandbox has failed or has run for over a second.
