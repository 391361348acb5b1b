# A submit waited for a hung mount that a command names

- **Found by:** CI. The script `uninterruptible_process_blocks_attempt` hung in its submit.
- **Cause:** Since `675576e`, a submit calls `stat` on each absolute path in a command, so that a resume can compare those files.
  0.4.0 did that only for the paths in cells.
- **Fix:** Up to four child processes call `stat` on the paths of `env` and of commands first. Once none has returned for 10 s, the
  remaining paths get a random state, as an oversized directory does. The job runs, and a later resume asks for a choice.
  While a path hangs, a resume is refused if any result of the job exists.
- **What failed:** Another tester (a model) showed that the healthy paths behind a blocked call got a random state too, and that a resume
  overwrote an edited result among them, because the protection skipped such paths. Now the paths are sorted and probed from both ends,
  and the refusal comes before that protection.
- **Rejected by reasoning:** Threads, because one that waits for a FUSE server's answer keeps its process from exiting. Treating the path as
  missing, because a missing file counts as unchanged. An error, because the workers may have a healthy mount.
- **Test:** `tests/faults/test_hung_client_mount.py`.
- **Cost:** Up to four forks and a second `stat` per path. A mount that needs over 10 s for one call causes a choice in the next resume, or
  a rerun after `--rerun-env`. So do healthy paths that sort between two hung mounts. `--ignore-env` does not lift the refusal, because the
  path may be a link to a result.
- **What remains:** As in 0.4.0, a path in a cell is awaited. So is one in `env` or a command if an unrecorded file lies at a result
  path, because it may be that file, and a mount that hangs only after its first answer. `submit_waits_for_hung_mount_in_cell` in
  `tests/known_bugs` shows the first case.
