# A written file lost its paths in a split task

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A list from `write_lines` named paths in the split task's sandbox. With `--constant-directory`, the list itself was missing. Both runs exited
  with 0.
- **Cause:** A workflow's `write_*` created its file at once, with the paths of whichever task evaluated it. A consumer recognized its own written files by
  their directory.
- **Fix:** A written file is a reference: a function and its argument. A split stores that in its record, along with the listed files, and each reader renders
  it with its own paths. So `write_tsv(transpose([names, call.files]))` now works too.
- **Rejected:** Replacing the paths within the stored text: a relative path cannot be told from other text.
- **Tests:** `test_written_list_passes_through_a_split` in `test_wdl_files.py`. `test_wdl_generated.py`.
- **Cost:** A written file is serialized once for its name, and once more for its reader.
