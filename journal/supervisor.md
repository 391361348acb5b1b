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
anything is left. An orphan that has a session of its own cannot be attributed to a task. It is frozen with the others, and
killed once it is older than every running attempt.

A test showed one gap. `PR_SET_PDEATHSIG` kills a task's first process at the moment the worker dies, so a child that has
called `setsid` is detached before the supervisor lists it, and survives. Without that signal, nothing would end the tasks
when the worker and the supervisor are killed together. That case seems more common, so the signal stays.

Process tags have since closed that gap; see [code-review.md](code-review.md#daemons). When both processes are killed,
a socket pair now ends each task's whole process group; see [fault-tests.md](fault-tests.md#audit-of-the-relaxed-tests).
