# Overlapping absences blocked a job that fits

- **Found by:** A tester (a model).
- **Symptom:** While some worker got SIGTERM once per absence timeout, a stalled job never continued. One stopped worker
  also delayed a result with `rerun = "never"` by 10 minutes.
- **Cause:** Any absent worker suspended every step of a stall, and the saving of any such output.
- **Fix:** Mirroring starts during an absence, and the other steps wait for one absence timeout in all. An output that
  no task reads does not wait.
- **Tests:** `test_job_mirrors_while_a_worker_is_absent`,
  `test_overlapping_absences_delay_a_stall_for_one_absence_timeout`,
  `test_result_that_no_task_reads_does_not_wait_for_an_absent_worker`.
- **Second fix:** Failures still waited for every absence. A missing input now waits only for workers that were last
  heard before it went missing: any other has shown that it lacks the object. A failure for space waits for two absence
  timeouts in all, and beyond that only for a disk that is larger than all present ones.
  Tests: `MissingInputAwaitsOnlyTheAbsentWorkersThatMayHaveIt`,
  `OverlappingAbsencesPostponeAFailureForSpaceForTwoAbsenceTimeouts`.
- **Cost:** A job that needs the sum of all disks fails if some worker is away at every moment of 20 minutes. A stall
  still takes no step unless the set of workers is unchanged for a lease.
