# A resume replaced a complete result with a partial one, or mixed the two

- **Found by:** A tester (a model), in part with the history checker. Release 0.4.0 has it too.
- **Symptom:** After a successful run, the user deleted one sample's reads and edited the report. A task with `optional_inputs` ran
  again for an intermediate output, without that sample, and overwrote its complete result. In a variant, the report read the partial
  file together with the kept index of the complete one. Both jobs exited with 1, but only because of the sample.
- **Cause:** A partial attempt is exempt from its expected digest, and a task that reruns for another output has none.
- **Fix:** In the graph that a resume submits, the optional inputs of a task are required if an intact result that the job
  writes again or reads is its output or descends from it. So it fails like any consumer of the sample, without running. That includes a result that is outdated only because
  an ancestor is not reproducible, which is the state after "its outputs differ".
- **Rejected:** Removing the exemption. It misses `rerun = "equivalent"` and a task's own results, and the mismatch would mark the task
  as not reproducible, so that the next resume would replace the result after all. A successful check alone protects nothing, because
  the user could not remove it to get the partial results.
- **What failed:** The first version protected every intact result. That broke `test_omitted_input_outdates_no_complete_result`, in which
  a missing report is made without a sample beside a complete descendant that no task reads.
- **Tests:** `tests/integration/test_resume_optional_inputs.py`.
- **Cost:** To get a partial result in place of a complete one, the user must move the complete one away. Jobs that an earlier
  release has submitted keep the old behavior.
- **Siblings:** Another tester (a model) showed a report that read a kept complete result together with another step's new partial
  one, because only the ancestors of the kept result were protected. Protecting all ancestors of its readers would end the usual resume
  of a cohort, in which a new sample may fail. So they require only the optional inputs that depend on a running task behind an optional
  input of a protected task. `tests/integration/test_resume_partial_siblings.py` has both cases. The protected tasks count together, so
  with several kept results an input can be required that only another report's result has.
- **Shared ancestors:** That rule first took every ancestor of an optional input for a part of its sample. A third tester (a model) showed that
  a shared index then made the optional inputs of a new batch required. Now only an ancestor that leads to one optional input counts.
- **Open:** `partial_result_meets_sibling_of_two_steps`. A task that leads to two gathered steps of one sample has the same edges as an
  index of two samples, and a task of JSON Lines has no row. That job exits with code 1, and its partial results are never current.
- **Open:** `partial_result_meets_sibling_of_one_input`, with the same effect. If the kept result has a single optional input, each ancestor of
  that leads to one optional input, also a shared index. So none counts as a part of its sample. No fix was tried.
