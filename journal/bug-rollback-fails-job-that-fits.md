# A rollback makes a job that fits fail for space (open)

- **Found by:** The simulator, with seed 1950021432 of `--hold`. A model examined it. That seed now has another history, but admission still books no rollback.
- **Symptom:** Without a fault, a job that has taken over a held job fails for space on one disk of 3.26 MB, which is exactly its peak.
- **Cause:** The job reruns two independent tasks, t13 and t18, at the same time, which fits. But t18 writes other bytes, which rolls back
  its finished consumer t19, so 2.12 MB of its outputs stay. Beside those and 0.50 MB of t13, neither t19 (1.05 MB) nor t14, the consumer
  of t13 (0.77 MB), fits. Admission had left no space for the rollback, and no stall evicts the last copy of an open task's input.
  The second trigger of [the deadlock of two jobs](bug-jobs-that-fit-deadlock.md) is alike: work is added after admission.
- **Not tried:** Booking every possible rollback with a rerun, which would delay the reruns that repeat their bytes, or evicting such an
  input and recomputing it, against promise 3.
- **Workaround:** The job is held if it has `hold_on_failure`. Raise `--disk-limit` and use `--resume`.
