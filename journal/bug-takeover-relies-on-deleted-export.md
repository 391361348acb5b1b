# A takeover adopted a task whose exported result was deleted

**Found by:** A tester, which is a model: `takeover_fails_on_deleted_export`.

**Symptom:** The resume of a held job waited for `--missing-input-timeout`, and reported all results of a `rerun = "never"` task as lost.

**Cause:** The choice of the adopted tasks counted each export as a copy. The adoption keeps the exports of a task only if all are intact.

**Fix:** Both use the second rule, so the task runs again, as with a results directory.

**Test:** `test_takeover_runs_a_task_again_whose_exported_result_was_deleted`.

**Cost:** None.
