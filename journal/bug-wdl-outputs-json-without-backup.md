# handoff-wdl deleted an outputs.json without a backup

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A run without `--resume` destroyed the `outputs.json` of another workflow.
- **Cause:** The client unlinked the file before the submit, and kept its bytes only in memory.
- **Fix:** Without `--resume` the run is refused. With it, the file is renamed into `.handoff/replaced/`, and comes back if the job is refused. A backup that
  equals the new file is removed. Written files get the same treatment, and both are synced.
- **Tests:** `test_outputs_json_is_refused_or_kept_as_a_backup` in `test_wdl_values.py`.
- **Cost:** Some `fsync` calls per run, and per written file of the outputs.
