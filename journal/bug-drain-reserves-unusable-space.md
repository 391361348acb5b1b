# A drain reserved space for a task that could not use it

- **Found by:** A tester (a model).
- **Symptom:** A drain did not move 1 MiB to an empty peer. After SIGTERM, the output was lost.
- **Cause:** `is_move_admitted` kept the need of the first job free, even if its next task fitted no worker.
- **Fix:** It skips such jobs, and in a drain with a timeout also those whose need exceeds every remaining disk.
- **Tests:** `test_drain_moves_an_output_although_the_next_task_fits_no_remaining_worker`.
- **Cost:** A stopping worker still defers to a job that fits the remaining disks. Without that, a job that ran ahead
  could fail for space.
