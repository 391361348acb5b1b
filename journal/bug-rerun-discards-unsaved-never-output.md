# A rerun deleted an unsaved `never` output while the original's holder restarted

**Found by** a tester, which is a model (`rerun_discards_never_output_while_holder_is_absent`).

**Symptom.** A `rerun = "never"` task completed during a drain of both workers, and so stayed `saving`. Its worker returned first and reran a random ancestor. The
new bytes rolled the task back, which deleted its only output and repeated it, although the ancestor's holder returned 5 s later.

**Cause.** `validate_report` deferred a rerun for an absent worker only if a saved task would reject it. It also did not wait for a holder that was `unreachable`
or stuck in its cleanup, because only the objects that cannot be recomputed at all were remembered for such a worker.

**Fix.** A rerun also waits if it would discard the output of a `never` task that is `saving`. An excluded worker is awaited for all objects that may be irreplaceable,
for as long as it is for missing inputs. A `never` task that still runs is rolled back as before: it has no output to lose, and letting it finish would fail the job if
the holder does not return.

**Tests.** `RerunThatWouldDiscardAnUnsavedNeverOutputWaitsForTheAbsentHolder` and `RejectedRerunWaitsForTheHolderWithAStuckCleanup` in
`tests/unit/scheduler/last_copy_test.cc`.

**Cost.** If the holder never returns, the rerun waits one absence timeout. If the `never` output is saved meanwhile, the rerun is then rejected and the job fails,
where it used to repeat that task.
