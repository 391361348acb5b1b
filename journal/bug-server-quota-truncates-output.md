# A file server's quota truncated an output

- **Found by:** A tester (a model): `k9_server_quota_truncates_output`. It was a known issue, and is fixed only in part.
- **Symptom:** A task ignored a failed write and exited with 0. Its truncated output was saved.
- **Cause:** The worker saw only `statfs` and `quotactl_fd`, and neither shows a quota that a server enforces.
- **Fix:** On a network or FUSE file system, the worker writes and closes 64 KiB in the sandbox after a successful exit. `ENOSPC` or `EDQUOT` discards the
  attempt, as a full disk does.
- **Still open:** The tester's script, whose task deletes a large file right after the failed write. The quota is then exhausted for
  milliseconds. After the exit, the files, their times and the exit code equal those of a task that meant to write the shorter output. Only the
  task has seen the error:

  | Option | Why not |
  |---|---|
  | A probe at each sample | It misses the same window, and writes to the server 20 times a second |
  | `syncfs` on a descriptor that was opened earlier | It is in use for attempts of 30 s or more. It reports failed writeback, but not a `write` that failed itself |
  | seccomp notification, inotify, `/proc/PID/io` | None shows the result of a call |
  | ptrace | It does, but stops the task twice for each write, and excludes debuggers and set-user-ID programs |
  | `LD_PRELOAD` | It misses static programs, Go, and writes within the C library |
  | eBPF or a tracepoint | They need privileges |
- **Tests:** `test_output_that_the_quota_has_truncated_is_discarded`, with the open case as an expected failure. It uses FUSE. NFS and Lustre were not tested.
- **Cost:** One `statfs` per successful attempt, and on such a file system one file of 64 KiB. That was not timed on a network.
