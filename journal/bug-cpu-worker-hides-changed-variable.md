# A CPU worker with the earlier value hid a changed variable of the GPU workers

**Found by:** A model that read the code, and then reproduced it on processes.

**Symptom:** A resume ran new GPU tasks with another `REF` than the kept ones had, and exited with 0. Either a CPU worker with the earlier value
was connected at the plan, as in 0.6.0, or it was the first to join a job that also has CPU tasks. 0.6.0 noticed the second case at the end,
if only GPU tasks had run.

**Cause:** The plan compares with the union of all connected workers. The scheduler checked only an assumed environment, and only once per job.

**Fix:** A resume with remaining tasks or a pool carries the union of its kept results' environments, also if workers were connected. After the
job's confirmation, each kept step is compared with the first workers that fit it. The job fails if those replace a value with one that no kept
result has, and a remaining task fits only workers of that step. This happens before the policy can assign the task.

**Tests:** `test_cpu_worker_does_not_hide_a_changed_variable_of_gpu_workers`, `test_changed_variable_of_a_later_gpu_worker_ends_a_job_with_running_tasks`,
and `test_unchanged_workers_with_different_variables_may_join_a_resume` for what must still pass.

**Rejected:** Comparing the worker of every attempt would end a long job when one node with another host-specific variable joins, or when
the first GPU task of a campaign meets `CUDA_HOME`. Waiting for a worker of each kept step would allocate GPUs for a job without GPU work.

**Cost:** Until a worker fits a kept step, each turn passes over the workers once for it. A resume without remaining tasks waits for a pool's worker
that fits a task, also if another worker is connected. A GPU step whose kept tasks were all skipped or left out by `--only` has no recorded values,
so its first real task may need `--ignore-env` once.

**Open:** The plan still uses all workers, because `EnvironmentRequest` has no demands. In `tests/known_bugs`:

- `pools/cpu_worker_keeps_stale_gpu_results.py`: With no remaining task for the changed workers, the stale results stay, as in 0.6.0.
  From reading, a takeover and `--only` with connected workers are not checked either.
- `pools/cpu_worker_fails_rerun_env_of_gpu_job.py`: `--rerun-env` fails instead of recomputing. 0.6.0 mixed both values.
- `pools/first_pool_fails_unchanged_job_of_two_pools.py`: On idle pools, the first worker must have the other pool's values too, so an unchanged
  job fails until `--ignore-env` names the variable. 0.6.0 compared at the end, and passed. Accepting a subset of the values would miss a variable
  that one pool no longer sets. A safe fix needs a record of which steps each environment has run.
