# Checks of paths, patterns and numbers refused valid workflows

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A call's `File` without an extension was not translated before `\n`, `#`, `+` or `[`. `read_json` failed for a member out of range that the
  struct lacked. `glob` missed a name with literal braces and a comma.
- **Cause:** A complete path needed the delimiters of a stem. Numbers were checked when they were parsed. Braces were always expanded.
- **Fix:** A complete path ends at any character but a letter, a digit, `_`, `-` or `/`. A number from JSON fails where it is used. Braces match themselves if
  their expansion finds nothing.
- **Tests:** `test_path_without_extension_is_translated_before_any_separator`, `test_outputs_with_unusual_names_are_distinct_files` in `test_wdl_files.py`.
  `test_unused_json_member_may_be_out_of_range` in `test_wdl_values.py`.
- **Cost:** A `glob` with braces and no match starts Bash twice.
