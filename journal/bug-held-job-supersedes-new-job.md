# A held job failed a new job at a deleted results URL

- **Found by:** Two testers (models) who attacked the rule of one live job per results URL.
- **Symptom:** After the results of a held job were deleted, a new job at that URL failed at once as superseded.
- **Cause:** The epochs start anew in an empty URL, and the held job had the higher one.
- **Fix:** A held job exports nothing, so it does not count.
- **Tests:** `StorageTest.HeldJobWithHigherEpochSupersedesNoJob`.
- **Cost:** None.
