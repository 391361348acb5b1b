# A job hung behind a push that its submitter had abandoned

- **Found by:** The simulator, in seed 2100300547 with `--hold`, which a model ran.
- **Symptom:** All input files were saved, a task was ready and both workers were idle, without end.
- **Cause:** The only holder of the files fell silent, so the scheduler told a second worker to expect them from the client. The holder
  returned, the uploads counted as saved, and the submitter left. Pushes time out only in jobs with open uploads, so these stayed. The task
  that was placed on the second worker waited for them, and they counted as activity, which rules out a stall.
- **Fix:** A job stays subject to that timeout while any push is in flight.
- **Tests:** `SchedulerTest.PushesThatOutlastTheirUploadsAreCancelled`, `PinnedScenarioTest.PushThatOutlastsItsUploadIsCancelled`.
- **Cost:** None. The job still waits for the timeout of 60 s in this race.
