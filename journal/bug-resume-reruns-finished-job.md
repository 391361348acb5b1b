# An unchanged resume of a finished job ran tasks again

Found by two testers, which are models.

**How it showed.** After a rerun that changed only a log, or only the declared outputs, the next resume recomputed the task and its ancestors.

**Cause.** An unchanged output is not delivered again, so its record kept an earlier attempt and revision.

**Fix.** When a job with reruns finishes, the collector records each result of a rerun task or its descendants again, if its checksum is
the scheduler's. The results of an equivalent task that was rerun are not renewed, nor those of a failed job; that can still cost a rerun.

**Test.** `test_rerun_that_changes_only_a_log_leaves_the_finished_job_current`.

**Cost.** One more manifest line per such result.
