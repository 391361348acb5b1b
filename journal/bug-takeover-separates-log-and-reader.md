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

**Open.** `takeover_separates_log_above_never_task`: above an adopted `never` task, the log and its reader can still differ. A fix has to
rerun only the log's readers, after the rerun of the adopted task. That was not tried.
