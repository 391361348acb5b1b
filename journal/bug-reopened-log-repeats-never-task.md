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
