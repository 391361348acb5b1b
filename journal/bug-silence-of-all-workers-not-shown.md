# The silence of all workers was not shown

- **Found by:** A review of the documents (a model).
- **Symptom:** A cluster's only worker was paused. It stayed `active`, and its job `running` without a note.
- **Cause:** While all workers are silent, none is declared lost. That rule has to stay: the scheduler cannot tell this
  from its own partition, after which paused tasks must continue, however long it was. A loss would gain nothing, because
  no worker could take the work, and it is declared as soon as another is heard.
- **Fix:** After 1.2 leases, `workers` shows such a worker as `disconnected`, and `status` has a note.
- **Tests:** `SilenceOfAllWorkersIsReportedAndLosesNothing`. It replaces a script that expected `lost`, which
  `test_only_worker_is_lost_only_once_another_is_heard` forbids.
- **Cost:** None.
