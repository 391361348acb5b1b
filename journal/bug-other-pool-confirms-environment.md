# A worker that could run no task decided on the environment of a resume

**Found by:** A tester, which is a model: `other_pool_confirms_changed_environment` and `other_pool_fails_unchanged_resume`.

**Symptom:** With an idle CPU pool and an idle GPU pool, the resume of a GPU job mixed two references and exited with 0. If only the GPU
workers had some variable, it failed although nothing had changed.

**Cause:** Every pool started a worker. The scheduler compared the assumed environment with the first workers of any kind, and recorded theirs as the job's.

**Fix:** Only a worker that fits a task of the job, also a kept one, is compared. A pool with such workers, or of an unknown shape, starts one.
An import records no environment, because it fits every worker. A resume with `--rerun-env` and a pool is checked likewise, because
the worker that it has planned with may be of another pool.

**Test:** `test_worker_that_fits_no_task_does_not_decide_on_the_environment`.

**Rejected:** Waiting for a fitting worker in every case would never end a job that has nothing to run and no such pool. Any worker confirms that one.

**Cost:** One pass over the tasks of a waiting job for each request of a pool. The client still plans with all connected workers, because
`EnvironmentRequest` does not have the job's demands. So `--rerun-env` fails instead of recomputing while another pool has the earlier value.
