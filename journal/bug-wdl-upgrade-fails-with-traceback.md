# A running job of 0.6.0 failed with a TypeError after an upgrade

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** The next call failed with a Python traceback.
- **Cause:** The messages had new fields and no version.
- **Fix:** A request has a version. A runner refuses another one, and says to repeat the command with `--resume`.
- **Rejected:** Defaults for the new fields. The old graph lacks the dependencies and the source files whose absence gave wrong results, and a runner cannot
  tell which jobs that affects.
- **Tests:** `test_request_of_another_release_is_refused_with_the_remedy` in `test_wdl_values.py`.
- **Cost:** A WDL job of 0.6.0 does not continue after the upgrade of the Python package.
