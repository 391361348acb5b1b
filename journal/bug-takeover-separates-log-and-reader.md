# A takeover kept the reader of a replaced log

Found by a tester, which is a model. A resume took over a held job and reran an equivalent task whose log had been deleted. The
log was replaced, and its adopted reader stayed. Conversely, an edited reader got a new log while the delivered one stayed.

**Cause.** The rerun of an adopted task follows the rules within a job, where `rerun = "equivalent"` keeps finished consumers and
delivered results. For a resume, the reader of a log runs whenever its producer does.

**Fix.** An equivalent task is not adopted if it is certain to rerun, and that would replace its log beside an adopted reader, or keep
it beside a reader that runs. By reasoning, rolling back log readers in `commit_attempt` would rerun a cohort's report, and every
task whose log it needs, after any lost worker.

**Test.** `tests/integration/test_takeover_log_readers.py`.

**Second attempt.** Another tester, also a model, found two faults in that fix. It discarded the held output of a `never` descendant,
which loses data, so a task with such a descendant is now adopted all the same. And with undelivered results, it looked only for adopted
readers, although a reader that runs can finish on the held log before the rerun commits. Now any reader counts there.

**Cost.** In those cases, no descendant of that task is adopted. A loss after the takeover still follows the rules within a job.

**Third attempt.** Above an adopted `never` task, the log and its reader still differed. Such a takeover now sets
`TakeoverRecord.reruns_log_readers`. In that job, a rerun that changes a log with readers rolls those back and delivers the task's results
again, while the consumers of its other outputs stay. The flag covers the whole job, because a reader that reruns needs the logs of other adopted
tasks too. Refusing the resume was rejected by reasoning: the only way on would be a `cancel`, which deletes the `never` output.

That job's log readers also rerun after a lost worker. By reasoning, if a finished `never` task descends from such a reader, the job can fail as in
[any such rollback](bug-takeover-rolls-back-never-task.md), instead of keeping a result of the earlier log.
