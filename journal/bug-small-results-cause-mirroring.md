# Jobs mirrored although their waiting tasks fitted

- **Found by:** The simulator, in seeds that models ran: 930002075 with `--policy hostile`; 1700315490 and 1700319391 with
  `--minimal-disks`; 1700404990, 1700406628, 6100091, 6101162 and 1500500600 with `--hold` too.
- **Symptom:** A job began to mirror, and so to release its input files, while each disk had space for its next task.
- **Cause:** All eight have the same one. Admission refused every job's first open task, as a large job booked early copies. A stall
  then starts a task regardless, but any uncollected result forbade that. The steps of a shortage, however, ignore results below 1% of
  a disk. So they began although no task had been tried.
- **Fix:** Such small results no longer forbid it, if admission would refuse every first task without them too. The stall then does
  what it would do after their collection.
- **Rejected on paper:** Ignoring small results altogether would let a forced task take the space of a job with exact hints that lacks
  only those bytes. Making the steps wait for the collector would hang detached jobs behind a few bytes.
- **Tests:** `PinnedScenarioTest.SmallUncollectedResultsCauseNoMirroring` and its variant for the hostile policy.
- **Cost:** Each search of a stall sums the uncollected results.
