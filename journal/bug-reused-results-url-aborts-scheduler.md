# Two jobs at one results URL aborted the scheduler

- **Found by:** A tester (a model): `reused_results_url_crashes_scheduler`.
- **Symptom:** Two jobs were cancelled during an export, and the results were deleted in between. After the cleanup,
  `handoff jobs` ended the scheduler with `std::out_of_range`.
- **Cause:** Both jobs journaled the entry `URL#2`, but its cleanup knew one owner, and removed only that one's record.
- **Fix:** A cleanup has a set of owners and removes the records of all. A further owner starts it anew.
- **Tests:** `JournalRestoreTest.OneCleanupServesTwoJobsWithEqualResultsUrlAndEpoch`.
- **Cost:** None.
