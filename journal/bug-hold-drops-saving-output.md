# A held job dropped the output of a task that was saving

- **Found by:** A tester (a model).
- **Symptom:** The reader of a `rerun = "never"` output failed before the producer ended. The output was deleted, and
  the resume ran the producer again.
- **Cause:** `is_kept_for_takeover` required a finished task, and garbage collection ran while it was `saving`. The hold
  also discarded such a task.
- **Fix:** Outputs of a saving task are kept, and a hold counts a saving `never` task as finished.
- **Tests:** `test_held_job_keeps_an_output_whose_reader_failed_before_it_was_saved`.
- **Cost:** None known.
