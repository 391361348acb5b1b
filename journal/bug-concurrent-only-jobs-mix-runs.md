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

**A result of a live job.** A tester (a model) found that `--only=test` read `split/x` from a live job, which then rolled back and
replaced it. That was old with `--resume`, and new without it, once [`--only` used upstream results](bug-only-without-resume-reruns-upstream.md).
Now only the results that the live job has kept count as final. The cost is a wait for that job, even if the task is deterministic.
Test: `test_result_of_a_live_job_is_read_only_after_that_job_has_ended`.

**A complete job beside a live `--only` job** needs no such check. It claims all its results, so it is refused if its file has an array
that the live job delivers: `test_complete_job_is_refused_beside_a_live_selection`. A file without that array is another job, whose graph does not
show what those results depend on, and the two are as unrelated as if they ran one after the other.
