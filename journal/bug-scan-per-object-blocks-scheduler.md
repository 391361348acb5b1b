# A task with many objects blocked the scheduler for longer than a lease

- **Found by:** A tester (a model): `returning_holder_blocks_scheduler`, `absent_outputs_block_scheduler` and
  `rollback_of_wide_gather_blocks_scheduler`.
- **Symptom:** No command was answered and every lease lapsed. In a group, each new leader hung too.
- **Cause:** An event of one object searched all outputs or inputs of its task, for one that was lost, unsaved or outdated.
  Each search began at the same end, and one turn had an event for each object.
- **Fix:** `ScanCursors` starts each search at the match of the last one, so all of them together are linear, in whatever
  order the matches disappear. A search that finds no match changes the task's state or lists it for the slow tick, and the
  events of single objects skip a listed or revoked task.
- **Rejected:** Counters of lost, unsaved and outdated objects. `is_saved` depends on the pool, free space and the grace
  period, so no event could keep its counter right. A cursor is only a hint, and cannot change an answer.
- **Tests:** The three of `WideTaskTest`, which count work.
- **Cost:** A rerun that cannot be cancelled at its first review is cancelled up to 250 ms later.

One run each, in CPU time of the event loop on a busy machine. The figures of 0.6.0 are the tester's.

| Case | 0.6.0 | Now |
|---|--:|--:|
| The holder of 100,000 outputs returns during their rerun | Over 190 s in one turn | 0.7 s in all |
| 20,000 of 200,000 optional outputs are written; longest turn | 15 to 17 s | 0.1 s |
| A rollback reaches a gather of 120,000 outputs; longest turn | 19 to 21 s | 0.1 s |
