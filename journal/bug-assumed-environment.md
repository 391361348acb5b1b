# A resume without a connected worker kept or mixed results of another environment

**Found by:** Testers, which are models: `resume_on_idle_pool_ignores_changed_variable`, `wrong_assumed_environment_survives_only`,
`wait_succeeds_on_wrong_assumed_environment`, `pool_resume_keeps_outdated_results`, `pool_submit_mixes_environments` and
`pool_starts_no_worker_for_held_job`.

**Symptom:** After a variable of a pool's workers had changed, `--resume` exited with 0 and the earlier results, even with
`--rerun-env`, or tasks ran on them and gave mixed results. The resume of a held job was refused, because the pool started no worker.

**Cause:** The resume assumed the last environment, and only a collector checked that, after the tasks had run. So nothing checked it
if no task ran, with `wait`, or with a results URL.

**Fix:** The graph carries the assumed environment and the choices. The scheduler compares it with the first workers before it assigns
a task, and fails the job if they differ. Until then the job does not finish, and is demand for one worker. The collector's check and the
line `assumed` are deleted. With a held job or a choice of `--rerun-env`, the client asks the pools for a worker and plans with its environment.

**Tests:** `test_wrong_assumed_environment_fails_the_job_also_after_a_restart`,
`test_worker_that_connects_after_the_plan_is_compared_before_any_task`, `test_resume_without_tasks_waits_for_a_worker_only_with_rerun_env`,
`test_resume_on_an_idle_pool_compares_the_environment_of_a_worker` and `test_takeover_of_a_held_job_is_demand_for_an_idle_pool`.

**Rejected:** With the job's check alone, `--rerun-env` on an idle pool would assume the old environment and fail each time. Planning
with the last environment that the scheduler has seen would refuse for good once the user has corrected the pool. Always waiting in the
client would block every `submit` for the length of the Slurm queue.

**Cost:** Version 6 of the graph encoding. A resume on an idle pool starts one worker even with nothing to run. A variable that differs
between workers fails the first such job, because one worker cannot show that, until `--ignore-env` names it.
