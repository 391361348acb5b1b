# Two arguments of the Python client silently meant something else

- **Found by:** A tester (a model), as leads.
- **Symptom:** For a `Job`, `overrides={"external.mask": "mask.bed"}` named a file in a temporary directory, so an optional input was absent.
  `ignore_env=["ZA"]` became the pattern `['ZA']`, which ignored changes of `Z` and `A`.
- **Cause:** Only a `Path` was made absolute, and every option went through `str`.
- **Fix:** For a `Job`, an override of `files`, `external` or `container` starts at the current directory, as in `add_file`. The options with names take lists.
- **Tests:** `test_relative_str_for_job_object_starts_at_current_directory`, `test_list_of_variable_names_is_no_pattern`.
- **Cost:** None.
