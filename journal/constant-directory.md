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

## Which tasks get it

A daemon such as Docker's does not see the task's mounts, and a user namespace disables set-user-ID programs. Both worked in release 0.5.0, also from
within a script. The options were decided by those cases.

| Option | Result |
|---|---|
| Every task, except for a `wrapper`, `copy_inputs`, a command that names one of eight programs, and the third attempt | Built first. A script that hid the name failed twice, or for good with fewer retries, and the third attempt wrote other bytes |
| Every task on a worker that is root, which needs no user namespace | `sudo` works and `docker run -v $PWD:/data` does not. Workers under Slurm would never have the path |
| The same, with the real path in `$PWD`, which Bash keeps because the inode is the same | `realpath` and Python's `os.getcwd` still give the daemon the constant path |
| Every task on a worker without a Docker socket | A guess again, which misses `ssh`, `srun` and set-user-ID programs |
| Every attempt of a task that may have an overlay; `constant_directory = false` declines both | Built third (`3a1c48a2`), because nobody learns of a key before a lost worker has rolled back a batch. It gave [wrong results](#why-it-is-not-the-default) |
| The same, at a path that the daemon cannot create | Docker would fail instead of mounting an empty directory. Names from `$PWD` still collide |
| The constant path only in a rerun | The first attempt has already written its own path |
| **Only a step or a job with `constant_directory = true`, and every `container`** | Chosen, and first built in `f33f987a`. It breaks no script |

A worker that cannot mount runs the task at its real path, which costs a rollback at most.

## Why it is not the default

A reviewer (a model) named two wrong results with exit code 0, in commands that were right in 0.5.0. A script that hides `docker run -v $PWD:...` reads an empty directory,
and two tasks that derive a shared scratch name from `$PWD` overwrite each other's file. The second follows from any constant path: samtools and the script both call
`getcwd`, and one needs the same answer in all attempts where the other needs a different one. A path that is constant per task, such as one with a hash of its name,
still collides between two jobs and with a backup attempt, and leaves the Docker case.

Without the key, the worst case is a rollback, or a resume that fails once. Both messages now name the key, which answers the objection to this option.
The variant-calling example sets it for the step that writes CRAM files. WDL follows the same rule with `--constant-directory`, because a command without an image can do both things too.

The list of eight program names no longer decides the path. It stays for 0.5.0's purpose: such a command gets hard links instead of an overlay, which would hide its inputs from a daemon.

## Cost

A namespace is kept with its idle sandbox, so a short task only calls `setns`. It is replaced when a task has mounted something in it, when the worker's
mounts have changed, because those need not propagate, and when `/var/opt` has changed.

The table has the CPU seconds of a worker with 8 CPUs and of its tasks, for 4,001 small tasks. They are medians of five alternating runs on a machine with
a load of about 60, where single runs differed by up to 14% and the wall times by a factor of two.

| Tasks | Real path | Constant path |
|---|--:|--:|
| `echo a > out/x`, and the worker is root | 15.5 | 16.3 |
| The same, with a user namespace | 16.0 | 15.9 |
| `install -d -m700 out out/x`, whose sandbox cannot be reused, as root | 20.7 | 25.0 |

So a new namespace costs about 1 ms. A task pays that if its predecessor in the sandbox has failed or has run for over a second.

## A path for each task

The path now has a hash of the task's name, because [all samples of one job collided](bug-tasks-share-constant-path.md). So every attempt creates a namespace, and their reuse is deleted.
