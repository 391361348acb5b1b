# A scheduler restart forgot decisions that were only in memory

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a restart or failover, `--kill-after` never expired, a silent client had 20 s in place of 60, and a
job that `max_failed_tasks` had stopped for an oversized task continued. `--kill-after 0s` meant never.

**Cause.** The deadline and the client's attachment were not journaled, and the recount at a start missed a task that
had failed without using its retries. The request encoded "none" as 0.

**Fix.** The worker's record has the deadline as a time of day, the job's totals have the attachment, an oversized task
records its retries as used, and the field is optional.

**Test.** `test_remembered_decisions.py::test_drain_moves_the_task_at_its_deadline`,
`test_silent_client_keeps_its_timeout_after_a_restart` and
`test_oversized_task_counts_towards_max_failed_tasks_after_a_restart`.

**Cost.** Two fields in version 4 of the journal records. A step of the clock between the command and a restart moves
the deadline.
