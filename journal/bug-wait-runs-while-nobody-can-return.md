# Waits ended although no holder could have returned

- **Found by:** Testers (models) on real processes.
- **Symptom:**
  - After a power cut of all workers, the job failed 32 s after the first one had booted, and the later ones deleted their intact `rerun = "never"` outputs.
  - `--missing-input-timeout` ran while the scheduler was cut off from every worker. A job failed, or a `never` task ran again.
  - A rerun failed its job within seconds although the holder had only been stopped, if a kept result rejected it or its external input was gone.
  - A forward step of the time of day ended a hold.
- **Cause:** Only a signal or a scheduler restart made a worker expected. Only a pause of the scheduler postponed the waits. Only one of three final failures of
  a rerun waited for an absent worker. A hold compared the time of day.
- **Fix:** These waits count only time in which the scheduler runs and hears a worker. A lost worker without `--ephemeral` has the absence timeout for the
  saved irreplaceable objects that it had, and every final failure of a rerun waits for such a holder. A hold counts monotonic time, and journals it.
- **Tests:** `last_copy_test.cc`, from `NeverOutputWaitsOneAbsenceTimeoutForItsCrashedHolder` to `UnsavedOutputIsAwaitedWhileTheSchedulerHearsNoWorker`. The planted bug
  `lost_holder_not_awaited` fails seed 31. 3,000 seeds did not catch a holder that gets only `--missing-input-timeout`, so only the unit tests cover that.
- **Cost:** A real loss of an irreplaceable object is reported after 10 minutes instead of 20 s, unless a new directory replaces the worker's. A scheduler outage
  lengthens a hold, and a hold of release 0.6.0 starts anew at the upgrade. A held job writes one small record per minute.

| Option that was not built | Why not |
|---|---|
| Every crashed worker is absent | Some worker of a large fleet is nearly always missing, so no job would ever fail for space |
| Wait as long for a `never` output that is not saved yet | Nothing has read it, and a `never` task that is running on a lost worker is repeated at once too. A crash in that window would stop its consumers for 10 minutes |
| Count a scheduler outage towards a hold by the time of day | A wrong clock at a restart or on the next leader would end the hold |
