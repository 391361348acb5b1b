# A drain past its `--kill-after` and a job waited for each other

- **Found by:** A tester (a model).
- **Symptom:** A job that fits never mirrored, so the drain had no space for its files.
- **Cause:** Such a drain counted as an event that would pass, but it has no timeout.
- **Fix:** It now forbids only failures for space.
- **Tests:** `test_job_and_drain_finish_after_the_kill_deadline`.
- **Cost:** A job that needs that worker to run a task still waits for another worker, with a note, and so does the
  drain.
