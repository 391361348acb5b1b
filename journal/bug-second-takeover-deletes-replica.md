# A worker that missed two takeovers deleted a needed replica

- **Found by:** A tester (a model).
- **Symptom:** The returning worker had the last copy, deleted it, and the job failed.
- **Cause:** Only the mapping of the last takeover was kept.
- **Fix:** A takeover composes the earlier mappings with its own, unless every known worker is connected.
- **Tests:** `test_worker_that_missed_two_takeovers_keeps_its_replica`.
- **Cost:** A takeover record holds up to 32 earlier mappings.
