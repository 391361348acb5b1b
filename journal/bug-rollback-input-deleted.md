# An output with `rerun = "never"` was deleted while an open rerun could still need it

- **Found by:** The simulator, seeds 800002585 and 800005296 of `--hold --minimal-disks`.
- **Symptom:** After a takeover, a task failed because such an output had no copy. The second seed has no fault.
- **Cause:** Not the takeover, which only opens reruns that may then stay pending for long. In the first seed, a stall on the
  only remaining worker evicted the last copy, because nothing referenced it. In the second, mirroring released it, because it
  followed only the tasks that had committed by then. In both, a pending rerun later wrote other bytes, and its rollback
  needed the output.
- **Fix:** While a component has an open rerun that can cause a rollback, mirroring releases nothing irreplaceable that its
  tasks read, and a stall evicts no such last copy. The stall first runs those reruns ahead of the order, if their outputs
  leave the job the space to finish.
- **Test:** `PinnedScenarioTest.TakeoverOnMinimalDisksKeepsIrreplaceableInputs`.
- **Cost:** If no rerun fits, the copy is still evicted, half a lease later. The alternative is a certain failure for space
  instead of a possible one. For outputs of `rerun = "never"`, the job [now waits](bug-rollback-input-evicted.md).
- **Rejected:** Not adopting a task whose output is lost. That reruns all its descendants even if it is deterministic, and a
  lost worker opens the same reruns without a takeover.
