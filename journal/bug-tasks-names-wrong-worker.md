# `tasks` named the worker of a cancelled rerun

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a holder's pause, a finished task was listed on a worker that had not made its outputs.

**Cause.** The start of a rerun overwrote the task's worker, and its cancellation did not restore it.

**Fix.** The task's record keeps the worker of the committed attempt during a rerun.

**Test.** `BrokenPairTest.CancelledRerunLeavesTheWorkerOfTheCommittedAttempt`, across a restart of the scheduler.

**Cost.** 8 bytes of memory per task.
