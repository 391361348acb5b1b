# A job that fitted one disk waited without end for the second copy of a result

- **Found by:** The simulator, in seed 1401401875 with `--hold --minimal-disks`, which a model ran.
- **Symptom:** A task with `rerun = "never"` stayed `saving` with 22.3 KiB of results on two full disks. The rest of the job needed
  23,616 bytes, which fitted either disk.
- **Cause:** `estimate_single_copy_peak` added those results to all else that was stored, which gave 32,570 bytes. So the job did not
  count as fitting one disk, and never got the step that lets the task finish with one copy. But the results were already written, and
  are collected before another task needs their space.
- **Fix:** The estimate leaves out the results of a saving `rerun = "never"` task that no open task reads.
- **Test:** `PinnedScenarioTest.JobThatFitsDoesNotWaitForTheSecondCopyOfAResult`.
- **Cost:** Such a job now takes the last `disks_full` step, like every job whose rest fits one disk, so a lost worker can then destroy
  an output of `rerun = "never"`. Before, it waited for more space with one copy of that result.
