# A takeover deleted a replica that was being promoted or verified

- **Found by:** A tester (a model).
- **Symptom:** The durable holder died, and the resume arrived during the sync of the last cache copy. The output was recomputed.
- **Cause:** The worker skipped the rename of a replica with a pending sync, and then deleted it with the held job.
- **Fix:** The index gets the new id at once, and the file when the sync has ended. A rename also waits for an earlier one.
- **Test:** `tests/unit/worker/rename_test.cc`.
- **Cost:** None: the worker already waited for that sync before it was ready.
