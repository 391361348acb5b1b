# A small Float of WDL 1.0 got an exponent

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `memory: 2 * size(reads, "GiB") + " GiB"` was refused for a small file, and `sub(size(f, "GB"), "\\..*", "")` gave 8 instead of 0. A 1.0
  subworkflow of a 1.1 workflow still turned `5e-8` into zero.
- **Cause:** The fix of [small Floats](bug-wdl-small-float-becomes-zero.md) used Python's `repr`, and one format for all workflows of a job.
- **Fix:** The shortest exact digits are written without an exponent. The expressions and coercions of a document with another version than the main one carry
  that version.
- **Tests:** `test_small_float_is_a_valid_memory_and_has_an_integer_part`, `test_subworkflow_has_the_floats_of_its_version` in `test_wdl_values.py`.
- **Cost:** `1e-300` has 302 characters.
