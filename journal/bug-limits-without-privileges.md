# Two bugs that need privileges

Both are known from reviews by models, and stay open. This entry is reasoning from the manual pages and from earlier experiments.

## `fallocate` exceeds the disk limit

The call allocates in microseconds, so it must be refused beforehand.

| Means | Why not |
|---|---|
| A project quota, a loop device, fanotify | They need root, and the first a file system that was mounted for it |
| `RLIMIT_FSIZE` | [Measured](disk-limit.md): `--keep-size` passes it, and it kills tools that create sparse files or a memfd |
| A seccomp filter that refuses a large length | It needs `no_new_privs`, which breaks set-user-ID programs such as Apptainer's, and it cannot see on which file system the file is |
| `LD_PRELOAD` | It misses static programs and containers |

The worker kills the task at its next sample. `fallocate_exceeds_disk_limit` shows the excess until then.

## A new process group survives a kill of both worker and supervisor

With both dead, only the kernel can act, and it must have been told before.

| Means | Why not |
|---|---|
| `F_SETOWN` on a socket, which is in use | It names one group, so the supervisor must have seen that group. A shorter interval only narrows the window |
| `PR_SET_PDEATHSIG` | A fork clears it |
| A cgroup | It kills nothing when its owner dies, and a worker may have none |
| A PID namespace | It needs root, or a user namespace, which breaks set-user-ID programs and `ssh`. It also changes the ids that tasks see |
| `PTRACE_O_EXITKILL` | It breaks set-user-ID programs, debuggers and LeakSanitizer |
| A third process | The same kill can include it |

The survivor's outputs are never saved, and the next worker on the directory kills it. `new_process_group_survives_worker` shows the case.
