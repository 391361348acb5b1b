# The absent result of a skipped task outlasted `--rerun-env`

**Found by:** A tester, which is a model: `skipped_result_has_no_environment`.

**Symptom:** A takeover skipped a consumer and failed again. After the variable was corrected, the resume exited with 0 without running the gate.

**Cause:** Only commits and adopted replicas recorded an environment, and a job without one matches any. Outputs that are absent or only
in a store have no replica. A skip that follows from a kept result had the same gap.

**Fix:** A takeover that has recorded no environment inherits that of the held job. A kept task with an absent output gets a `supplied` line, so
what the job derives from it has its variables.

**Tests:** `test_result_that_a_takeover_skips_has_the_environment_of_the_held_job` and
`test_result_that_a_kept_gate_skips_has_the_environment_of_that_gate`.

**Rejected:** Recording the environment of all connected workers at the submit would add the variables of workers that run no task.

**Cost:** 17 bytes of manifest for each such kept task and resume.
