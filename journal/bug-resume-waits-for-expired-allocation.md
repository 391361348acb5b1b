# A resume waited for a Slurm worker whose directory was deleted

- **Found by:** A tester (a model). Release 0.4.0 does not have it.
- **Symptom:** After the time limit or `scancel`, a resume adopted a deleted `never` output, waited the absence timeout and failed. A new
  `never` task waited as long for its second copy. The note showed only `--missing-input-timeout`.
- **Cause:** Every worker that drained on a signal or exited in mid-drain was absent, although the Slurm script deletes its directory.
- **Fix:** The script passes `--ephemeral` for its own directory, and the worker's `DrainRequest` has that flag. Such a worker is not absent.
  As after a crash, nothing fails for space for one absence timeout if it had the largest disk. The note adds the remaining absence.
- **Tests:** `DeparturesTest.*EphemeralWorker`, `NoteIncludesTheAbsenceTimeoutOfTheHolder`.
- **Limit:** An allocation that ends while the scheduler is down is still absent, because it looks like a worker that is slow to reconnect.
  A resume then waits the absence timeout and fails (`ephemeral_worker_is_absent_after_outage`). Journaling the flag at the registration was not tried.
- **Unchanged:** An absent worker's list of replicas includes downloads and cache copies, which a restart deletes. Either may have become
  durable without a report, and the opposite guess would run a `never` task twice.
  So a resume adopts an output of which that worker has only a part, waits and fails (`takeover_waits_for_partial_download`).

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
