# Values passed that their types do not have

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** An array reached a command as a `String`. `1e308 * 10` wrote `Infinity` to `outputs.json`, an `Int` exceeded 64 bits, and `basename(path, "")`
  was empty. `failOnStderr: "true"` was ignored.
- **Cause:** miniwdl allows the first three and has the fourth fault. The runner compared `failOnStderr` with `True`.
- **Fix:** `values.py` corrects the type check and the constructors, and a placeholder of a compound value is refused. That replaces the special check of
  `prefix` and its relatives. `basename` is our own, and `failOnStderr` is parsed.
- **Tests:** `test_value_outside_of_its_type_is_refused`, `test_basename_with_empty_suffix`, `test_fail_on_stderr_may_be_a_string` in `test_wdl_values.py`.
- **Cost:** Such workflows are now refused.
