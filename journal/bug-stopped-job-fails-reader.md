# A stopped job reports the reader of a lost result as failed

- **Found by:** The simulator, with seeds 1900301619 and 1900321731 of `--hold --minimal-disks` (`simulated_stopped_job_fails_reader`).
  A model examined them.
- **Symptom:** A job has reached `max_failed_tasks`. A pending task then fails with "the stopped job does not rerun its producer", although
  the job's end would cancel it. The job fails in either case.
- **Cause:** Since [a stopped job waits for a derived result](bug-stopped-job-drops-result.md), `expire_missing_objects` abandons that
  result after the timeout, and `abandon_object` also fails each pending consumer.
- **Not tried:** Abandoning only the delivery. Failed and cancelled tasks differ in what a held job keeps, so that needs tests of the resume.

**Since then.** A stopped job names such a result in an error, and no longer abandons it, so its readers are cancelled. `StoppedJobFailsNoReaderOfALostResult` has replaced the script.
