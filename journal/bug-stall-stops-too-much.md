# A stall stopped more work than it had to

- **Found by:** A tester (a model).
- **Symptoms and causes:**
  - A job that fits waited for the `retry_delay` of another that stored nothing, because any delayed task counted as about to
    free space.
  - A job and a drain waited for each other if only the draining worker could run the next task, because the stall
    took that task to fit no worker.
  - An input file that exceeded every disk failed the whole job, because only tasks were checked for that.
- **Fix:** Only the delays of jobs that hold space count. A worker whose drain can pause counts as able to run a task. Such an
  upload becomes unavailable, which fails only its consumers.
- **Tests:** `test_retry_delay_of_a_job_without_files_blocks_no_other_job`,
  `test_draining_worker_runs_the_task_that_only_it_can_run`, `test_input_file_that_exceeds_every_disk_fails_only_its_consumer`.
- **Cost:** None.
