# An earlier fault of a peer ended the wait for a second copy

- **Found by:** A tester (a model). [An earlier fix](bug-repaired-disk-counts-as-failing.md) had missed it.
- **Symptom:** Long after a repaired fault, the first error of a new one made one copy of a `never` output count as saved.
- **Cause:** The wait was measured from `first_excluded_at`, which only a successful download renews. The same held for exclusions after
  failed transfers, including the count that a scheduler restart restores.
- **Fix:** A download that starts after the disk errors have expired begins a new count. An exclusion for transfers that began to fail over
  6 leases and 10 s after the previous exclusion sets `fault_recurred_at`, from which the wait is then measured.
- **Tests:** `RepeatedFaultTest`, `RepeatedDiskFaultTest`.
- **What failed:** Renewing `first_excluded_at` itself. Stalls use it too, so a job beside a closed port waited for a further absence
  timeout, which `ClosedPortTest.JobThatFitsDoesNotWaitOutALongExclusion` showed.
- **Rejected on paper:** Testing the expiry at the time of the error. Retries that are slow to fail would each begin a new count, and the
  task would wait without end.
- **Cost:** Beside a peer with a lasting fault, the first `never` output after a pause waits for the absence timeout again.
- **Limit:** The counts of exclusions still end only with a successful transfer, so a later fault gets fewer trial exclusions.
