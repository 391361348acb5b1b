# An edit of only `rerun` discarded the held job's finished tasks

- **Found by:** A tester (a model).
- **Symptom:** A resume that added `rerun = "equivalent"`, as an error message recommends, ran the finished tasks again.
- **Cause:** The takeover required equal modes.
- **Fix:** It also adopts if the new mode is `equivalent`, or the old one `never`. In the other edits, consumers may have read other
  bytes or the second copy is missing. A task that no longer has `keep_logs` is adopted without its logs. Added logs were
  deleted with the sandbox, so only a run can make them.
- **Test:** `RerunModeEditTest` and `tests/integration/test_takeover_after_log_edit.py`.
- **Cost:** None.
