# An edit of only `rerun` discarded the held job's finished tasks

- **Found by:** A tester (a model).
- **Symptom:** A resume that added `rerun = "equivalent"`, as an error message recommends, ran the finished tasks again.
- **Cause:** The takeover required equal modes.
- **Fix:** It also adopts if the new mode is `equivalent`, or the old one `never`. In the other edits, consumers may have read other
  bytes or the second copy is missing. An edit of `keep_logs` changes the task's outputs, and added logs need a run. Both are documented.
- **Test:** `RerunModeEditTest`.
- **Cost:** None.
