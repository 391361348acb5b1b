# Third copies cost a mirroring job the input of its reruns

- **Found by:** A tester (a model). Both are regressions of [an unreleased fix](bug-mirrored-output-on-one-machine.md).
- **Symptom:** The loss of one machine failed a job whose `rerun = "never"` output had been on the other. Either a third copy had
  evicted that output although a rollback read it, or third copies had filled the disk to 96% and a task had evicted it.
- **Cause:** `evict_released_inputs` looked only at an input's descendants, not at rollbacks, and let third copies exceed their
  space limit. Such a copy also had the same eviction cost as the input from which it can be recomputed.
- **Fix:** `evict_released_inputs` is removed: a third copy evicts nothing, and has one space limit. That of an output which can
  still be recomputed has the lower cost `kReplaceableSpareCopy`.
- **Tests:** `SecondMachineTest.ThirdCopyLeavesTheInputOfARollback`, `.ThirdCopiesLeaveSpaceBesideTheirInput`,
  `.TaskEvictsThirdCopiesBeforeTheirInput`.
- **Cost:** A disk that is full of released inputs gets no large third copies, as in 0.4.0.
