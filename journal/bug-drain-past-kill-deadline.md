# A drain past its `--kill-after` and a job waited for each other

- **Found by:** A tester (a model).
- **Symptom:** A job that fits never mirrored, so the drain had no space for its files.
- **Cause:** Such a drain counted as an event that would pass, but it has no timeout.
- **Fix:** It now forbids only failures for space.
- **Tests:** `test_job_and_drain_finish_after_the_kill_deadline`.
- **Second fix:** A job that needed that worker to run a task still waited, and so did the drain. Such a drain now pauses
  for the last resort of a stall like any other, and the deadline spares an attempt that a stall starts after it.
  Test: `test_worker_past_its_kill_deadline_runs_the_task_that_frees_its_files`.
- **Cost:** A task can start on a worker after its `--kill-after`. The alternative is to delete a last copy. A repeated
  `drain --kill-after` ends that attempt.
