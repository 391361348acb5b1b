# After an upgrade, a resume reran every check, failed, and replaced right results

Found by a tester, which is a model.

**How it showed.** An unchanged `--resume` of a finished job of 0.4.0 recomputed the ancestors of its checks. If one was not
reproducible, it failed, and the next resume replaced the results.

**Cause.** The fix in bug-check-of-other-bytes.md ignored all `check` lines. The scheduler also listed the finished checks of
a job that had ended under 0.4.0 as not succeeded.

**Fix.** A `check` line counts if, for each ancestor with a digest, the check's job has recorded that digest, or has
delivered or kept a result that descends from it, and no rollback has changed the digest. The scheduler leaves those finished
checks out of its list.

**Test.** `tests/integration/test_resume_earlier_checks.py`. The scheduler's part was checked only by the tester's script,
with release 0.4.0.

**Cost.** A wrong line of 0.4.0 still counts if a rollback changed an ancestor before any of its results was delivered, and
the job was then cancelled or failed before the check ran again. The manifest has no trace of that. A check whose job ended
under 0.4.0 without a collector runs again.

**Why that case stays open.** Its manifest has the `check` line, and then one digest for the ancestor and a result of attempt 1. So
has that of every healthy job whose check succeeded before its first result, and 0.4.0 recorded neither a job's end nor the attempt of
an intermediate. The only test is to run the check again, which needs the intermediate that is gone. That was the earlier rule: with a
random ancestor it fails, and then replaces right results. A check that reads a result directly is not affected, because the rollback
reopens it. `upgrade_keeps_check_of_replaced_bytes` in `tests/known_bugs` shows it on a stored results directory of release 0.4.0.
