# A long rerun was cancelled at the end of each exclusion

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A worker with a closed data port held an input. Its producer was killed on another worker each time the exclusion
ended. Exclusions stop doubling at 384 leases, so a task of over 64 minutes never completed.

**Cause.** An exclusion ends by a timer. The next handshake listed the replicas again, which made the rerun unneeded.

**Fix.** A rerun that has started, itself or in an ancestor, goes on until a peer has completed a download from the holder. If
it ends with other bytes while downloads from that holder fail again, its report waits for the next exclusion.

**Tests.** `ReachabilityTest.LongRerun*` and `RerunIsCancelledOnceItsHolderServesAgain`.

**Cost.** If the holder has recovered and nobody downloads from it, the rerun runs to its end.

**After a restart.** The count of exclusions was not journaled, so a restart of the scheduler cancelled the rerun once more. The worker's
record now has `was_unreachable`, which restores a count of one. `ClosedPortTest.SchedulerRestartDoesNotCancelALongRerun` shows it.

**Rejected on paper.** Ending an exclusion only after a successful probe: if the receiver is the faulty end, the healthy source
would stay excluded for good. Keeping reruns that have not started: they could be assigned to the holder itself.
