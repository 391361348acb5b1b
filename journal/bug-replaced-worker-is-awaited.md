# A job waited 10 minutes for a worker whose directory had been replaced

**Found by.** The project's own fault test, in CI.

**Symptom.** A job did not end in `test_random_faults_of_members_and_workers_break_no_promise`. A worker had come back
with another directory during a failover.

**Cause.** The new rule for absent workers. The old identity had not reported to the new leader, so it was awaited,
although it could not return. The logs show that sequence, but not which wait held the job.

**Fix.** A `Hello` has a hash of the host name, the worker's name and the directory's path. A new identity with the same
hash ends the old one's absence.

**Test.** `test_retention.py::test_worker_whose_directory_was_replaced_is_not_awaited`.

**Cost.** Two fields in a worker's record. A worker that starts on an empty mount point, before its disk is mounted,
loses that protection.
