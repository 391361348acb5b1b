# A copy that finishes during a takeover is downloaded again (open)

- **Found by:** The simulator, with seed 1900310145 of `--hold --minimal-disks`. A model examined it. That seed now has another history, but
  `adopt_replicas` still repeats the handshake only for complete replicas.
- **Symptom:** A worker deletes a replica of the held job, and downloads the same bytes for the new job 50 ms later. Nothing is lost.
- **Cause:** Its download finished in the 4 ms between the submit and the takeover's journal record. Only the other holder was told to
  rename its replica, and this one got `drop_job`.
- **Not tried:** A fix, because the cost is one transfer.
