# An uncollected result makes a job mirror although its tasks fit

- **Found by:** The simulator, with seed 1900220629 of `--minimal-disks` (`simulated_result_causes_mirroring`). A model examined it.
- **Symptom:** Two disks of 88 and 106 MB store 46 MB each, and no waiting task writes over 21 MB. While its client is down, the job
  begins to mirror. It still survives the loss of one worker, but its input files and `never` outputs may be deleted earlier.
- **Cause:** The remainder of [an earlier bug](bug-small-results-cause-mirroring.md). Admission refuses the first task of both jobs, and one
  result of 1.7 MB is uncollected. That is over 1% of the largest disk, so `is_collection_useless` forbids starting a task regardless.
  It is also less than mirroring would release, so `start_mirroring_unless_results_are_larger` does not wait for the collector.
- **Tried, and undone:** Removing the limit of 1% from `is_collection_useless`. The seed then passes. No failure in 2,000 seeds each of
  the default mode, `--hold` and `--minimal-disks` came from the change, but the bug itself shows in only 1 of 25,000. A forced task would
  then start beside results of any size, with less space than after their collection. That could turn this event into a failed attempt.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
