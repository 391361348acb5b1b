# A reopened log repeated a task with `rerun = "never"`

Found by a tester, which is a model. With `keep_logs`, `mv SOURCE out/x; echo moved > /dev/stderr` succeeded, its output was discarded, and the
second attempt failed. The only copy of the file was gone. 0.4.0 did not have this bug.

**Cause.** The [second attempt with pipes](bug-dev-stderr-truncates-logs.md) ignored the rerun mode.

| Option | Outcome |
|---|---|
| Pipes in the first attempt | By reasoning: a pipe can cost the attempt too, as `log_pipe_breaks_writers` and `pause_repeats_task_with_kept_logs` show. That would now hit tasks that reopen nothing |
| Pipes if the command names `/dev/stderr` | By reasoning: the same loss, for fewer tasks |
| **Files, and the attempt counts** | Chosen: the scheduler assigns such a task with `file_log_mask = 3` |

**Test.** `tests/integration/test_logs_of_never_tasks.py`.

**Cost, still open.** As in 0.4.0, `> /dev/stderr` erases the earlier text of such a task's log. The worker appends a line to `stderr.log` that
says so, unless it has no free inotify watch. The script is `reopened_log_of_never_task_is_truncated`.

**A second attempt at a fix.** A prototype held a write lease on the log, saved and emptied the file at each lease break, and took the next
lease by busy polling. It kept the text before a single `> /dev/stderr`. But it kept only 826 to 851 lines of a loop with 1,000 such writes
(3 runs), and 1 of 502 if the log was reopened while another reopened descriptor existed. It also made `dd of=/dev/stderr oflag=nonblock` fail
with EAGAIN, and a failure is worse for such a task than a short log. It was not built in. By reasoning, `FAN_OPEN_PERM` blocks every `open`, but
needs root, and the reopened descriptor still overwrites from offset 0.
