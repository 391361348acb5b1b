# A restart forgot the disk need of a task (K32)

- **Found by:** A review of the journal (a model).
- **Symptom:** A task without a hint was started on too little space, and killed or discarded, again after each
  scheduler restart.
- **Cause:** `min_disk_bytes` was not journaled.
- **Fix:** It is part of the task's row. The first discard of a task without a hint remains, as admission needs it.
- **Tests:** `test_disk_need_of_a_task_survives_a_scheduler_restart`. The simulator allows one discard per task,
  whatever restarts.
- **Cost:** One journal record per such attempt.
