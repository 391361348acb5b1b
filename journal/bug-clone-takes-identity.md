# A copy of a worker's directory replaced the original

- **Found by:** A tester (a model).
- **Symptom:** After a scheduler restart, a waiting clone connected first, and the original's results were lost. In the
  same seconds, `objects` called intact outputs `lost`.
- **Cause:** Only a worker with attempts kept its identity for a lease. The listing ignored the workers that had yet to
  report.
- **Fix:** A worker that may have replicas keeps it too. Such objects are listed as `pending`.
- **Tests:** `test_copy_of_a_worker_directory_does_not_replace_the_original_after_a_scheduler_restart`,
  `test_objects_are_not_called_lost_before_their_worker_has_reported`.
- **Cost:** A rebooted worker may wait 1.2 leases to join. A clone still wins if the original is away for longer.
