# A submit waited for a hung mount that a command names

- **Found by:** CI. The script `uninterruptible_process_blocks_attempt` hung in its submit.
- **Cause:** Since `675576e`, a submit calls `stat` on each absolute path in a command, so that a resume can compare those files.
  0.4.0 did that only for the paths in cells.
- **Fix:** Up to four child processes call `stat` on the paths of `env` and of commands first. Once none has returned for 10 s, the
  remaining paths get a random state, as an oversized directory does. The job runs, and a resume asks for a choice.
- **Rejected by reasoning:** Threads, because one that waits for a FUSE server's answer keeps its process from exiting. Treating the path as
  missing, because a missing file counts as unchanged. An error, because the workers may have a healthy mount.
- **Test:** `tests/faults/test_hung_client_mount.py`.
- **Cost:** Up to four forks and a second `stat` per path. A mount that needs over 10 s for one call causes a choice in the next resume, or
  a rerun after `--rerun-env`. So do healthy paths that were queued behind a blocked one.
- **What remains:** As in 0.4.0, a path in a cell is awaited. So is one in `env` or a command if an unrecorded file lies at a result
  path, because it may be that file, and a mount that hangs only after its first answer. `submit_waits_for_hung_mount_in_cell` in
  `tests/known_bugs` shows the first case.
