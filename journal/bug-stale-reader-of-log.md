# The reader of a log stayed current after its task ran again

Found by two testers, which are models.

**How it showed.** With `--only`, or with `rerun = "equivalent"`, a report was kept beside a newer `stderr.log`.

**Cause.** A task's digest covered its logs only if the submitted graph had a reader, and an equivalent task has no digest in the plan.

**Fix.** Logs have their own digest, which counts for their readers whatever `rerun` is.

**Test.** `test_reader_of_a_log_follows_its_task`.

**Cost.** One more manifest line per task with `keep_logs`.
