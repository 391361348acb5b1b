# `worker drain` failed a job whose `rerun = "never"` task had to run on that worker

**Found by:** A tester, which is a model, in a random load. The drain paused and the task ran there, but it stayed `saving`, and the job
failed with "need two copies". Without the drain it finished.

**Cause:** A copy on a draining worker counts only during the last resort of a stall, and `unblock_saving_tasks` ran only before that.

**Fix:** It also runs when the last resort has found no task to start. The output then counts as it would without the drain, and the
drain still waits for its last copy.

**Test:** `LargeDiskTest.OutputThatCannotBeRecomputedIsSavedOnADrainingWorker`.

**Cost:** None measured.

**Regression:** A second tester, also a model, found that the job hung if the peer had space for either the output or a copy that the
drain had moved there. In the last resort, `lacks_copy_target` evicted that copy, and the drain restored it before the output got the
space. `unblock_saving_tasks` now starts the output's copy in the same step. The test is
`SmallPeerTest.NeverOutputTakesTheSpaceOfACopyThatADrainHasMoved`.
