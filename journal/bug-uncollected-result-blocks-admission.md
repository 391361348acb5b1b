# An uncollected result of two bytes blocked a job that fits

- **Found by:** A tester (a model).
- **Symptom:** While one job waited for a GPU and another for its collector, a third did not start on a disk with 87% free.
- **Cause:** Admission kept half of a disk free for the job without hints, although all its tasks had finished. And a stall forced no task
  while any result was uncollected.
- **Fix:** A job without open tasks is promised no further space. While results are uncollected, a job that waits for a larger worker does
  not keep another from starting its first open task. Without the results, that task would be forced anyway, and no job fails for a deadlock
  before they are collected.
- **Tests:** `UncollectedResultTest`.
