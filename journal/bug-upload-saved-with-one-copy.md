# An upload counted as saved with one copy

- **Found by:** A review, and then a tester (both models).
- **Symptom:** `submit` exited while a file of `[files]` had one copy, and the loss of that worker failed its readers.
- **Cause:** An upload waits for its second copy only where that cannot hang. That left out a peer whose space a held job's evictable outputs took.
- **Fix:** It waits for such a peer too.
- **Test:** `SecondCopyTest.UploadWaitsForTheSpaceThatAHeldJobYields`.
- **Cost:** That submit returns one transfer later.

**Still open:** If no second worker has or can make the space, the upload has one copy until one has. Waiting would hang a job that fits on one worker, and
refusing it would break the same promise. The user has the original, and an attached client uploads it again.
