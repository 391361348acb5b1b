# A short absence of a worker was final

- **Found by:** Testers (models).
- **Symptom:** A reboot, an upgrade or a change of the secret failed a job after 20 s, and the returning workers deleted
  its intact files. After a failover, `logs` failed. Root's rewrite of the access file locked the services out.
- **Cause:** A worker that had stopped on purpose counted as one that had crashed. A restarted scheduler has no worker
  addresses yet. The access file was replaced with the writer as its owner.
- **Fix:** `absences.cc` journals such departures, and irreversible steps wait for 30 times `--missing-input-timeout`.
  `logs` waits for the address, and the access file keeps its owner.
- **Tests:** `test_job_outlasts_the_missing_input_timeout_while_its_workers_restart`,
  `test_consumer_fails_once_the_absence_timeout_has_passed`, and the last tests of `test_retention.py`.
- **Cost:** A real loss after such a departure is reported 10 minutes later. Ending the wait when a worker with the same
  name joins was rejected: names default to the host's, and a disk may not be mounted yet.
