# One rule for the processes that a command leaves

## The problem

Release 0.5.0 decided for each failed background process whether it could have written an output. It knew `grep`, `sed` and `tee` by
name, sampled open files once a second, and had other rules after 250 ms, 1 s and 2 s. A Bash script inside containers and a
sampling program repeated those rules with differences, and only for commands that start with a shell. `handoff put` had a third set of
guesses. Eighteen scripts showed open bugs: some saved truncated outputs, and the others failed correct tasks. Each
[earlier fix](bug-reaper-rules-differ.md) had moved a case from one group to the other, because a harmless failure and
`(false; echo b >> out/x) &` make the same system calls.

An image's variables also replaced the task's. With Apptainer 1.4.5 and an image that sets `REF=hg19`, a task with `env.REF = "hg38"`
printed `hg19` and succeeded.

## Options

These figures are from prototypes on 0.5.0, with 50 runs of each idiom.

| Option | Outcome |
|---|---|
| Kill what remains at the command's exit | Truncated the output of `tee >(gzip ...)` in 20 runs |
| Fail a task that leaves any process | Failed that idiom in 47 runs |
| A shell function `wait` that returns failures | Missed 4 of 9 failing scripts, and failed 2 of 5 correct ones |
| ptrace or seccomp notification | No cost on bwa and 75% on Python's imports, but both disable set-user-ID programs such as Apptainer's |
| Landlock | Breaks bubblewrap and Apptainer |
| A reaper process for every task, with no exemption | 2 ms more per task. Failed `head <(seq ...)` in 42 runs, and `2> >(grep ...)` in 30 |
| **The same rule in the worker and in a reaper inside wrappers, with two exemptions** | Chosen |

`runtime/reaper/verdict.cc` is compiled into both programs, so it uses raw system calls and no heap. A static program with glibc would be
some forty times larger, and each wrapped sandbox gets a copy.

**Zombies count.** A writer behind `>(...)` gets its EOF when the command exits, and so fails within the time that the reaper needs to wake
up. No interface tells when a zombie has ended. Release 0.5.0 took every zombie for a process that had ended before the command, which nobody had measured:

| Successes in 200 runs, without and with the wrapper `env` | 0.5.0 | Now |
|---|--:|--:|
| `exec 3> >(cat > out/x; exit 3); echo a >&3`, which must fail | 94, 89 | 0, 0 |
| `seq 3 2> >(grep ERROR >&2)` | 200, 200 | 44, 70 |
| `cat <(grep b /dev/null)` | 200, 200 | 189, 191 |

The last two rows are the price. Their `grep` exits with 1, and the task succeeds only if Bash happens to collect that code first. The error names the
remedies. A child that a program has never waited for counts too.

**The exemptions** need no knowledge of programs. The first is a death by the SIGTERM or SIGKILL that the process had at the command's exit. The pending mask alone would
miss a process that had the signal blocked and has since taken it, so the flag `PF_SIGNALED` counts too. The second is SIGPIPE while the
outputs are untouched. It has to include code 141, with which the subshell of `<(a | b)` reports the signal. A read lease would show more simply whether an
output is open for writing, but NFS has none, so the inodes of the processes' descriptors are compared. `exec 3> out/x; head <(...)` fails, because its producer could have written to descriptor 3.

**The report** goes through a FIFO. A regular file cannot be written in a read-only container or on a full disk, and Python's `subprocess` closes an inherited descriptor. The price is that a wrapper
cannot run the command on another machine, where the worker could not pause or kill it either.

**The reaper's descriptors** are closed once the command has exited. With `wrapper = "exec > >(tee log);"`, the reaper inherits `tee` as a child
and the pipe as its stdout, and the two waited for each other until `background_timeout`.

**The reaper's path** is relative, because `-v $PWD:/work -w /work` is common. That would break `wrapper = "cd out &&"`, so shell text
that ends with `&&` or `;`, and thus starts no container, gets the absolute path. A `sh -c` that tries both would need a shell in the image and would stand between the wrapper and the signals.

**`handoff put`** first announces its source, and the worker records the sizes and times below it. A stamp from the task's own view would differ from
the worker's under an overlay. The first version had only that stamp, and so saved a truncated file after
`tool | tee >(gzip > f); handoff put x f; rm f`: the writer finished into the deleted file. A descriptor of the source would show that, but would keep the
file on the disk, which defeats the `rm`. An inotify watch does neither. Without a free watch, a deleted source fails the attempt.

The worker first looked the announced path up among its own mounts, and so missed every write to a file on a container's private `/tmp`. It now takes
the sender's process id from the socket, keeps that process's mount namespace and root directory open until the attempt ends, and resolves the path there.
Refusing such a put was simpler, but would have broken commands that were right.

## Results

`tests/integration/test_ordinary_commands.py` with `HANDOFF_RUN_COUNT=200` has 15 commands. None of the 3,000 runs failed without a wrapper, under `env`,
under bubblewrap or under Apptainer 1.4.5, which ran as an unprivileged user on a directory image.

CPU time per task of the worker and all its children, in µs. The two programs alternated on 32 cores at a load average of 30 to 90; the figures are the
median and the range of 5 runs of 300 to 8,000 tasks.

| Task | 0.5.0 | Now |
|---|--:|--:|
| `["true"]` | 1,892 (1,832 to 1,964) | 1,904 (1,776 to 1,948) |
| `"true"` | 3,158 (3,118 to 3,280) | 3,312 (2,905 to 3,380) |
| `"true"` under `env` | 11,213 (10,607 to 11,540) | 5,880 (5,667 to 6,147) |
| `["true"]` under `env`, which 0.5.0 did not check | 3,600 (3,327 to 3,920) | 4,760 (4,500 to 4,887) |
| `"true"` under bubblewrap | 23,820 (22,080 to 28,840) | 12,100 (11,820 to 15,300) |
| One `handoff put` | 10,267 (9,200 to 10,567) | 6,867 (6,567 to 7,433) |

## What no rule reaches

In these cases the user's own program exits with 0 after an error.

| Gap | Narrowed by |
|---|---|
| `fail > out/x & wait` | Nothing. It makes the same system calls as the correct `fail & wait $! \|\| true` |
| The file system is full only between two samples | A sample every 50 ms instead of 250 ms. If it is full for 0.1 s, 0.5.0 saved a truncated output in 2 of 12 runs, and now none does |
| A signal for all processes reaches the task before the supervisor | A success waits 0.5 s for the supervisor's signal if the reaper or an orphan has had one. Otherwise it waits a thousandth of its run time, from 10 s on. With 30 ms between the signals of a 60 s task, 0.5.0 saved the truncated output in 2 of 2 runs, and now none does |
| An ignored quota error | `quotactl_fd` is sampled with the free space. The test machine's kernel has no quota format, so CI tests only the arithmetic. In Debian's User-mode Linux 6.1, on ext4 with a user quota of 20 MB, a task that wrote 30 MB and ignored the error had its truncated output saved before, and is now discarded. A group quota was found too, and limits that are not enforced were ignored. A probe that allocates blocks would also cover NFS, but would write to the disk 20 times a second |

The match of "No space left on device" in stderr is gone. It repeated a task that wrote to another full device 12 times. The price is that a refused
`fallocate`, which never fills the file system, now uses a retry; a `disk` hint sends such a task to a worker with room.
