# `> /dev/stderr` erased the logs that `keep_logs` delivers

Found by a tester, which is a model: 1 of 1,001 lines was delivered, with exit code 0.

**Cause.** The streams were regular files, and opening `/proc/self/fd/2` with `O_TRUNC` truncates such a file.

| Option | Outcome |
|---|---|
| `chattr +a`, a sealed memfd or a socket | By reasoning: each makes that `open` fail, and the first needs root |
| A named pipe | By reasoning: an overlay gives it another inode, so the worker would read a different pipe |
| **Anonymous pipes that a thread of the worker copies to the files** | Chosen, for `keep_logs`: `runtime/log_relay.cc` |

The thread stops reading while the tasks are paused, so a blocked writer stays blocked and [gets no signal](bug-tasks-observe-the-pause.md).
A failed write to a log is an error of the worker. A process whose stdout is that pipe does not count as a `<(...)`.

**Test.** `tests/integration/test_kept_logs.py`.

**Cost.** A thread, five descriptors and a copy of the logs per attempt, and a task blocks on its log while the worker is stopped.
Other tasks keep the files, because their logs are no results.
