# `> /dev/stderr` erased the logs that `keep_logs` delivers

Found by a tester, which is a model: 1 of 1,001 lines was delivered, with exit code 0.

**Cause.** The streams were regular files, and opening `/proc/self/fd/2` with `O_TRUNC` truncates such a file.

| Option | Outcome |
|---|---|
| `chattr +a`, a sealed memfd or a socket | By reasoning: each makes that `open` fail, and the first needs root |
| A named pipe | By reasoning: an overlay gives it another inode, so the worker would read a different pipe |
| Anonymous pipes for every task with `keep_logs`, which a thread of the worker copies to the files | The first fix. A tester, which is a model, found that Node.js loses the end of its output at `process.exit`, that `O_NONBLOCK` and `fsync` fail other writers, and that a pause repeats a blocked writer |
| Pipes if the command names `/dev/stderr` | By reasoning: a script hides it |
| **Files, and one more attempt with pipes if a successful command has reopened one for writing** | Chosen: `runtime/log_watcher.cc` and `runtime/log_relay.cc` |

The worker keeps the command's open file descriptions, so `IN_CLOSE_WRITE` can come only from another one. Without a free inotify
instance or watch, the first attempt gets pipes.

The thread stops reading while the tasks are paused, so a blocked writer stays blocked and [gets no signal](bug-tasks-observe-the-pause.md).
A failed write to a log is an error of the worker. A process whose stdout is that pipe does not count as a `<(...)`.

The second attempt at first had pipes for both logs. So `echo done > /dev/stderr` let Node.js truncate its stdout, which 0.4.0 had delivered
whole. Now only a reopened log becomes a pipe. If a write to it may have been rejected, the task fails with a message that names `>&2`.

The first rule was that the pipe had ever had `O_NONBLOCK` and had ever been half full. A tester, which is a model, broke it from both
sides. `node ... > /dev/stderr` sets the flag on a description that the worker cannot see, and lost all but 64 kB. And one line of Node.js
before a blocking `cat` failed a complete log. Linux reports no rejected write, so by reasoning no rule is exact:

| Option | Outcome |
|---|---|
| No pipe, and keep the file | The original bug |
| No pipe, and fail the task | Refuses `echo done > /dev/stderr` and `tool -o /dev/stdout` |
| Fail whenever the pipe was full | A blocking writer of a large log fails by chance, with any size of pipe |
| **Fail if it was full, and either nonblocking at that read or the log is shorter than the previous attempt's** | Chosen |

A file rejects no write, so its size is a lower bound of the complete log, and is what 0.4.0 delivered. A tolerance of 1/64 allows for
printed durations. A smaller loss can be missed, as can one whose text the first attempt had erased too. A complete log that fills the pipe
and is shorter by more fails the task.

A file lease could block the `open` while the worker saves the text. By reasoning it fails too: no new lease is granted while the second
description is open, so the next `> /dev/stderr` would erase text unnoticed.

**Test.** `tests/integration/test_kept_logs.py` and `test_log_pipes.py`.

**Cost.** A task with `keep_logs` that reopens a log for writing runs twice, [unless it cannot be repeated](bug-reopened-log-repeats-never-task.md),
without using a retry, even with `>>`: no event tells a
truncation from a write. It runs a third time if only the second attempt reopens the other log. A writer that would have
handled `EAGAIN` fails too. A reopened log has a thread, a copy and the drawbacks of a pipe, which
`log_pipe_breaks_writers` and `pause_repeats_task_with_kept_logs` show. Other tasks keep the files, because their logs are no results.

**Further attempts, none built in.** `log_pipe_breaks_writers` and `shorter_reopened_log_fails_task` stay open.

| Option | Outcome |
|---|---|
| The file lease, as a prototype | It [lost 15% to 17% of the lines](bug-reopened-log-repeats-never-task.md) of a loop |
| A pipe of 1 MiB | It only moves the size at which a write is rejected. And such pipes count towards `fs.pipe-user-pages-soft`: in an experiment, once an unprivileged user had used that up, each new pipe of that user had 8 kB |
| Drop the comparison of sizes | It ends the needless failure, and `node ... > /dev/stderr` delivers 64 kB with exit code 0 again |
| Read a full pipe only once a writer is blocked, and fail if none ever is | By reasoning: a complete log can end with a full pipe, and a blocking writer can follow a rejected one |

**Every retry was compared with the first attempt.** A tester, which is a model, had a job fail whose first attempt also logged that it filled a
cache. A retry after that failure now starts with files, and so measures the size again. A writer that loses text still fails each time, and runs twice per
retry. The test is `test_log_pipes.py::test_retry_measures_the_size_of_the_log_again`. Without a retry, the task still fails.
