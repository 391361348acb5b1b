# `worker drain` failed a job whose `rerun = "never"` task had to run on that worker

**Found by:** A tester, which is a model, in a random load. The drain paused and the task ran there, but it stayed `saving`, and the job
failed with "need two copies". Without the drain it finished.

**Cause:** A copy on a draining worker counts only during the last resort of a stall, and `unblock_saving_tasks` ran only before that.

**Fix:** It also runs when the last resort has found no task to start. The output then counts as it would without the drain, and the
drain still waits for its last copy.

**Test:** `LargeDiskTest.OutputThatCannotBeRecomputedIsSavedOnADrainingWorker`.

**Cost:** None measured.

**Open:** A second tester, also a model, found a regression, `tests/known_bugs/space/drain_copies_one_file_for_ever.py`. If the peer has
space for either the output or a copy that the drain has moved there, the job hangs, where 0.4.0 failed it. By the code, the last resort
evicts that copy, and the drain restores it before the output gets the space.
