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

That job's log readers also rerun after a lost worker.

**Fourth attempt.** A tester, again a model, found that the flag also rolled back readers with `rerun = "never"`. A takeover without any fault
failed, and the next resume ran that task a second time. Checking only the log's descendants was not enough: a reader's rerun needs its other
inputs, and the rerun of a random producer failed a `never` task too. `may_roll_back_never_task` now follows both directions. If it reaches a
`never` task that has started, all readers of that task's logs stay, as in any other job. In a job with the flag, that costs up to one graph
search for each rerun that changes a log with readers. The test is `tests/integration/test_takeover_never_log_readers.py`.

**Open.** `takeover_separates_log_with_never_reader`: where the readers stay, the delivered log can differ from the one that one of them has read.
The earlier log is gone and a `never` task cannot follow the new one, so the alternative is to discard that task's output. The search also
stops the rollback for a producer that would have proved deterministic.

**Also open.** A tester (a model) found `takeover_separates_log_with_shared_input`, which 0.4.0 has too. `may_roll_back_never_task` assumes that
each producer of the reader's inputs reruns and writes other bytes, so a deterministic input that a `never` task shares keeps the reader.
Without that assumption, a random input failed the `never` task. No further fix was tried.
