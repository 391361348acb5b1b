# An empty path failed an optional output

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `File? second = if is_paired then "R2.fq" else ""` failed its call.
- **Cause:** The empty path was joined to the working directory, which exists.
- **Fix:** Missing files are dropped before the paths become absolute, and an empty path is missing.
- **Tests:** `test_outputs_of_a_call_share_a_directory_unless_names_collide` in `test_wdl_files.py`.
- **Cost:** None that we know of.
