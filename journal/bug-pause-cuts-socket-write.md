# A pause cut short a write to a socket or a terminal

Found by a model that reviewed [the fix for pipes](bug-tasks-observe-the-pause.md). One `write` of 1 MB to a Unix socket delivered a
part, with exit code 0.

**Cause.** The pauser recognized only pipes, both as a reason to send no signal and when it looked for a short write.

**Fix.** A writer that is blocked on a Unix socket is treated like one on a pipe. One on a TCP socket or a terminal is stopped, because
its reader may be outside the task and let it continue past the lease. Its attempt is repeated if the write has returned short.
A descriptor with `O_NONBLOCK` is exempt, because its program expects short writes.

**Test.** `tests/faults/test_paused_streams.py`.

**Cost.** A task that is blocked in such a write at a pause runs again, even if it would have handled the count. `/proc` does not count the
bytes of `send`, so a blocked one is assumed to be short. Without access to `/proc/PID/syscall`, as under Yama, it goes unnoticed.

0.4.0 did not repeat such a task. `pause_repeats_task_with_tcp_write` shows that cost, which stays. Whether a program resumes after a short
count shows only when it continues, and its next write could as well be new data. Leaving it unsignaled lets a remote reader keep it running
beside its replacement. A repeated attempt costs only time.
