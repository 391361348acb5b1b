# Two live jobs with `--only` mixed runs of a random step

**Found by** a tester (a model). `submit --only train` and `run --only test` each ran `split`, and both exited with 0.

**Cause.** Only delivered results protected their ancestors.

**Fix.** A job with `--only` reads the claims of the directory's live jobs after it has made its own. It is refused if it would run,
without an expected digest, a task that a result depends on which such a job has yet to deliver, or would read the earlier version of
that result. Of two simultaneous commands, at least one sees the other's claim.

`submit --only` also still warned that it might outdate other results, which the expected digests prevent. That warning is gone.

**Rejected.** Comparing digests at the delivery: `wait` and `status` get their outcome from the scheduler, so a detached job would
still appear finished.

**Test.** `tests/integration/test_concurrent_selections.py`. `test_submit_with_only_keeps_other_results_current_without_a_warning`
replaces the test of the warning, and asserts that the other result stays current. `test_result_of_a_replaced_kept_result_is_outdated`
now replaces the kept result by a job of another file, because `--only` is refused there.

**Cost.** A deterministic shared task is refused too, until a result that descends from it is delivered.
