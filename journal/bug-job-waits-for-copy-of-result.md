# A job that fits one disk waits without end for the second copy of a result

- **Found by:** The simulator, in seed 1401401875 with `--hold --minimal-disks`, which a model ran.
- **Symptom:** A task with `rerun = "never"` stays `saving` with 22.3 KiB of results on two full disks. The rest of the job needs
  23,616 bytes, which fit either disk. It waits with a note until there is more space.
- **Cause:** `estimate_single_copy_peak` adds those results to all else that is stored, which gives 32,570 bytes. So the job does not
  count as fitting one disk, and never gets the step that lets the task finish with one copy.
- **What failed:** The estimate left out such results, on the assumption that they are collected before another task needs their
  space. Nothing enforces that. A tester (a model) ran a detached job that needs 150 MB on disks of 100 MB: it went on with one copy of a
  result of 70 MB, and one lost worker destroyed that. While the job waits, the same loss only repeats the unsaved task. So this was undone.
- **Rejected on paper:** Requiring an attached collector. It may leave before it has the result, and the step applies to all
  `rerun = "never"` outputs of the job, for good.
- **Script:** `simulated_job_waits_for_second_copy`.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
