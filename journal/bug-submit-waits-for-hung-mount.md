# A submit waits for a hung mount that a command names (open)

- **Found by:** CI. The script `uninterruptible_process_blocks_attempt` hung in its submit, and now gives its task a relative path.
- **Cause:** Since `675576e`, a submit calls `stat` on each absolute path in a command, so that a resume can compare those files.
  0.4.0 did that only for the paths in cells.
- **Fix:** None was tried. The comparison stays, because without it a resume keeps stale results.
- **Test:** `submit_waits_for_hung_mount`.
