# A stopped job deleted its uncollected results when their holder restarted

- **Found by:** A tester (a model). Release 0.4.0 has it too.
- **Symptom:** `max_failed_tasks` or an incomplete submit had stopped a job, which waited for a collector. Its worker restarted on the same
  directory. The job failed at once, and a result with `rerun = "never"` was deleted without an error that named it.
- **Cause:** The function that is now `await_collectable_results` waited for silent holders and for the grace period, but not for a holder that was declared lost.
- **Fix:** A stopped job waits for a lost `never` result as a running job does: for `--missing-input-timeout`, which does not run while the
  holder is absent. Then an error names the result.
- **Second fix:** Another tester (a model) lost a result that derived from a `never` output, and that output, in the same way. The job now
  also waits for each lost result with such an ancestor, whether or not the ancestor is lost too: its end would delete both.
- **Tests:** `StoppedJobTest`, `StoppedDerivedResultTest`.
- **Cost:** Such a job fails, or is held, up to one absence timeout later. `cancel` ends it at once.
- **Unchanged:** It does not wait for a lost result that a resume can recompute without a `never` task.
