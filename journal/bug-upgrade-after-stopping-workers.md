# An upgrade failed a running job if the old workers stopped before the old scheduler

- **Found by:** A tester (a model), from releases 0.3.0 and 0.4.0.
- **Symptom:** The workers exited in mid-drain with their files, and returned over 20 s after the new scheduler's start. The job had failed.
- **Cause:** Earlier releases journal no absences, so `--missing-input-timeout` ran.
- **Fix:** At the first start on such a journal with a live job, a worker that was lost in mid-drain becomes absent.
- **Test:** `DeparturesTest.WorkerThatExitedInMidDrainUnderAnEarlierReleaseIsAbsent`.
- **Cost:** One absence timeout after the upgrade, even for a worker that left long before. The old scheduler itself still fails
  the job if it runs for 20 s without those workers.
