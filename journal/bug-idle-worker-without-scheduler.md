# An idle worker waited for the scheduler without a limit

- **Found by:** A tester (a model).
- **Symptom:** A worker with a replica ignored `--idle-timeout` while the scheduler was down.
- **Cause:** Only the scheduler could let it exit.
- **Fix:** It exits with 1 and keeps its files once its lease has been expired for the idle timeout plus the drain
  timeout.
- **Tests:** `IdleTimeoutTest`.
- **Cost:** A worker with `--time-limit` still waits until that limit, because the Slurm script deletes its directory
  when it exits. In an allocation without a time limit, such an outage loses its files.
