# Leases and the supervisor

## Problem

A task must stop before the scheduler can assign it elsewhere, even if its worker hangs, and must resume if only the
scheduler was away. When a worker dies, its tasks must die. Workers have no privileges and no cgroups.

## Options

This was decided by reasoning and by tests, not by measurements.

| Option | Why not |
|---|---|
| A timer in the worker | It does not fire in a worker that is stopped or hung |
| One wrapper process per task | A second spawn for every task |
| A supervisor that spawns the tasks | A round trip per start and exit, and its own logic could hang |
| **A supervisor that only signals** | Chosen |

The supervisor is forked before any thread exists. It shares one mapping with the worker: the lease deadline and a slot
per CPU for a session id. A task costs it no wakeup. It sleeps on a `CLOCK_BOOTTIME` timer and on a socket, whose end of
file means that the worker is dead. It holds the directory lock until it has killed the tasks, so a new worker cannot start
beside them.

## Races

- A new task writes its own slot between `clone` and `execve`, and then checks the deadline. Either the supervisor sees the
  slot, or the task sees the lapse and waits.
- Until then the child shares the worker's descriptor table, so the socket cannot close before the task is registered.
  `close_range(CLOSE_RANGE_UNSHARE)` then gives it a table without copying the worker's descriptors.
- The leader stays a zombie until its session is empty, so its id is not reused while it may still be signaled.

## Process groups are not enough

`timeout(1)` moves its command into a new process group, so tasks get sessions, and the supervisor lists their members and
descendants from `/proc`. The worker is a child subreaper. After an exit, one read of its `children` file tells it whether
anything is left. An orphan that has a session of its own could at first not be attributed to a task. It was frozen with the others, and
killed once it was older than every running attempt.

A test showed one gap. `PR_SET_PDEATHSIG` kills a task's first process at the moment the worker dies, so a child that has
called `setsid` is detached before the supervisor lists it, and survives. Without that signal, nothing would end the tasks
when the worker and the supervisor are killed together. That case seems more common, so the signal stays.

Process tags have since closed that gap; see [code-review.md](code-review.md#daemons). When both processes are killed,
a socket pair now ends each task's whole process group; see [fault-tests.md](fault-tests.md#audit-of-the-relaxed-tests).

## When the supervisor is the one that fails

In 0.2.0 only the worker noticed the supervisor's death. If the worker was stopped, nothing froze or killed the tasks, and they
ran beside their replacements. A stopped supervisor had the same effect. No reaction may depend on a process that can be
stopped, so the kernel now delivers each one:

| Event | Mechanism |
|---|---|
| The supervisor dies | Each slot has a socket with `O_ASYNC` and `F_SETSIG(SIGKILL)`, owned by the task's group, whose peer only the supervisor holds. Another sends `SIGCONT` to the worker, which kills the rest |
| The worker dies while the supervisor is stopped | `PR_SET_PDEATHSIG(SIGCONT)` |
| The lease lapses while the supervisor is stopped | A POSIX timer that sends `SIGCONT` |

## Reporting the exit

The supervisor sends `WorkerExited` once three scans of `/proc` in a row find no live task. One scan can miss the child of a process
that forks and exits meanwhile. If a process outlasts `SIGKILL` for a second, as in an uninterruptible disk call, it sends nothing and
the lease decides. A closed connection would be earlier evidence, but it does not show that the tasks are gone.

`bench/measure_recovery_delay.py`, at a load average of 54 on 32 cores: the producer of a lost output starts again 21 to 36 ms after the
kill (20 runs, median 25), and its interrupted consumer after 95 to 133 ms. Release 0.2.0 took 12.0 and 12.1 s in three runs.

## A signal for every process

`scancel` and a shutdown signal tasks and worker in no fixed order. A failure therefore waits for the worker's own signal before it is
reported: 500 ms if a termination signal ended the command, and otherwise 20 ms, for a command that handles the signal and exits
with 1. After the worker's signal it counts as a kill and uses no retry. A success does not wait.

The wait after an ordinary exit code was 20 ms at first. On a busy machine the sender of the signals is descheduled for longer
than that, and a task that traps SIGTERM used a retry. It is 250 ms now, which only failed attempts pay.
