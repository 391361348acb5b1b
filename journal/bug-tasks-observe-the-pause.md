# Tasks observed the pause of a scheduler outage

Testers, which are models, found four cases. The supervisor signaled each leader's process group, and then the other processes in
the order of their ids. The fix is `runtime/task_pauser.cc`, and the tests are in `tests/faults/test_pause_transparency.py`.

| Case | Cause | Fix |
|---|---|---|
| A `set -m` shell passed its `wait`: 183 of 300 lines | It ran while its jobs were stopped | A child is stopped only once `/proc` shows its parent stopped, and is resumed first |
| A `timeout ... &` writer got SIGHUP | Its shell exited while the writer's group was stopped | The same order |
| `script` and `su` stayed stopped | They stop themselves on the SIGCHLD of the pause, after their only SIGCONT | SIGCONT is repeated for 10 s for a process that stops again |
| `python3 -u ... \| consumer` lost bytes | SIGSTOP makes a blocked pipe write return a short count | See below |

## Blocked writers

| Option | Outcome |
|---|---|
| The cgroup freezer, or ptrace | They interrupt the write too |
| Restart every paused pipeline | Duplicates nearly every real task |
| Enlarge the pipe so that the write completes | By reasoning: a full pipe cannot shrink again, so it works for a few pauses only |
| **No signal for a process that is blocked writing to a pipe** | Chosen. Its reader is stopped, so it is paused in effect |

`wchan` shows the blocked write. A runnable writer may have been woken inside one, so it is signaled only after that thread has run for 5 ms
without sleeping. A blocked writer is stopped after all if another of its threads sleeps for over 50 ms, if it writes in two later scans,
if it keeps computing, or if it has children and handles SIGCHLD. `io` and `syscall` of each thread then tell whether a write has
returned short. Only then is the attempt killed. It counts as a worker error, so it uses no retry and cannot repeat without end.

Five pipelines of samtools, bcftools, sqlite3, gzip and `python3 -u` ran under pauses with `--lease 2s`, at a load average of 60 to 70 on
32 cores. A first version counted CPU time by process and stopped a writer with any sleeping thread. It discarded `samtools view -@2`
in 4 of 25 pauses. The present one discarded no attempt in 20 pauses. No output was wrong in either run.

## Costs

- The pause takes up to a tenth of a lease, at most 1 s, of the fifth that precedes a reassignment. After that, the rest is stopped in any order.
- An attempt is repeated after a short write that its program would have handled.
- A thread that polls, or waits on a futex or on epoll, beside a blocked writer can act during a pause, until two scans have seen it
  write to a file or a pipe. Its other actions, such as a `send` or a `rename`, are not seen.

## Still open

- Sockets and terminals followed in [bug-pause-cuts-socket-write](bug-pause-cuts-socket-write.md).
- Without `wchan` no writer counts as blocked, so its attempt is repeated. Without `io`, a short write goes unnoticed.
- A task can see the pause on a clock, and in a handler for SIGCONT or SIGCHLD.
