# `worker drain --wait` exited with 0 for a worker whose directory had the only copy

- **Found by:** Two testers (models), in three ways.
- **Symptom and cause:** A worker that a signal stopped with its second copies was recorded as drained. Of several workers with one
  name, the command and the listing took the highest index for the latest. A followed worker that was not draining was taken as
  drained and restarted, which is also how it looks in a journal from before the drain.
- **Fix:** `drained` means that the worker is gone and left without replicas. The first is listed as `lost`. Without a live worker of
  the name, any lost one that was not replaced fails the command. The listing shows the last one to connect.
- **Tests:** `test_drain_fails_for_a_worker_that_was_stopped_with_second_copies`, `DeparturesTest.WaitingDrain*` and
  `DeparturesTest.DrainedNamesakeDoesNotHideALostWorker`.
- **Cost:** The command exits with 1 if a drained worker restarts on its directory before the next poll, 0.1 s later.
