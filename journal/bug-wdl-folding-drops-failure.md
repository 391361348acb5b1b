# Folding dropped a failure and a nonempty constraint

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `String abort = select_first([unset])` in a true conditional was ignored, and an empty gather passed as an `Array[T]+`. Both runs exited with 0.
- **Cause:** Behind a gate, an error became a term that no task evaluated. The coercion of a gather looked only at its items.
- **Fix:** The folder collects such terms, and a check task behind the scope's gates evaluates them. A scatter over an unset array is deferred in the same way,
  where it was refused although it was skipped.
- **Tests:** `test_failure_behind_a_gate_fails_the_workflow_if_it_is_reached`, `test_scatter_over_unset_array_may_be_skipped` in `test_wdl_folding.py`.
- **Cost:** One task for each scope that has such a term. It is skipped if the scope is.
