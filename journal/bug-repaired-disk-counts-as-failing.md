# A worker with a repaired disk still counted as no holder

- **Found by:** A tester (a model). It is a regression of [an unreleased fix](bug-one-copy-while-peer-is-away.md).
- **Symptom:** Any time after one of two workers had a read-only disk, `submit` returned with one copy of an input file, and a task
  read a `never` output with one copy. The loss of the other worker before the copy arrived failed the job.
- **Cause:** Only a successful durable download reset `disk_error_count`, so the first object after the repair counted as saved at once.
- **Fix:** A restart of the worker resets the count, and it is ignored four leases after the last error. That is longer than any
  suspension, so the retries of a copy renew it while the disk still fails.
- **Tests:** `OutputAwaitsWorkerThatRestartedAfterDiskErrors`, `OutputAwaitsWorkerWhoseDiskErrorsAreOld`.
- **Cost:** While the disk still fails, the first object after a pause waits for one failed download. After a restart it waits for
  three, and a `never` output for the absence timeout again.
- **Limit:** A disk that is repaired under a running worker counts as failing until its next durable download, for at most four leases.
