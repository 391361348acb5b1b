# The confirmation of a resume's environment hid a later change, and failed unchanged resumes

- **Found by:** A tester (a model) who attacked that confirmation. No release had these bugs.
- **Symptom:** A resume mixed two values of a GPU worker's variable and exited with 0, even with `--rerun-env`. Another failed on unchanged workers after `cpus`
  was raised, or if its imports had run on another worker in 0.6.0.
- **Cause:** The job recorded the confirming worker, although that ran no task. The variable then had two values, and so counted as one that differs between workers.
  The confirmation also required every recorded value among the workers that fit a task.
- **Fix:** Only a job without remaining tasks records the confirming worker. After a restart, an attempt shows that a job was confirmed. Any connected worker may have a
  recorded value, but one that fits a task must have no new value in its place.
- **Tests:** `test_confirming_worker_that_runs_no_task_is_not_recorded`, `test_worker_of_kept_results_need_not_fit_a_task_any_more`,
  `test_first_worker_after_a_restart_does_not_confirm_a_started_resume_again`.
- **Cost:** None measured.
