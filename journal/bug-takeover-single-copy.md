# A takeover misjudged an output with one copy (K2)

- **Found by:** A review and testers (models).
- **Symptom:** After a scheduler restart it adopted an output whose holder was dead. After a temporary eviction it
  discarded a good copy.
- **Cause:** The decision rested on `is_evicted`, which was not journaled and never cleared, and on any worker being
  disconnected.
- **Fix:** A held job restores evicted copies. The submit waits for that, and adopts if the copies exist, are under way,
  or may be on an absent worker.
- **Tests:** `TakeoverDoesNotRelyOnACopyWhoseSecondWasEvicted`, `HeldJobRestoresAnEvictedCopyOnce`,
  `test_resume_adopts_an_output_whose_holders_are_restarting`.
- **Cost:** A resume may wait for 30 s. If an absent worker does not bring the output, the new job fails after the
  absence timeout, and the next resume runs the task.
