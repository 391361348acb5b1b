# A small Float of WDL 1.0 became zero

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A threshold of `5e-8` reached the command as `0.000000`.
- **Cause:** miniwdl formats six decimals, which only WDL 1.1 prescribes.
- **Fix:** In 1.0, a `Float` that six decimals would change gets its shortest exact form. A task follows the version of its own document, which also lets a 1.0
  workflow import a task that calls `min`. The expressions of a subworkflow follow the main document.
- **Tests:** `test_each_task_has_the_floats_and_functions_of_its_version` in `test_wdl_values.py`.
- **Cost:** In 1.0, `1.0 / 3` now has 16 digits.
