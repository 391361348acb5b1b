# Two jobs that each fit the disk deadlock, and one fails for space (open)

- **Found by:** The simulator, seed 1700218296 of `--hold`. A developer (a model) found the second
  trigger while reading that trace (`rerun_deadlocks_two_jobs_that_fit`).
- **Symptom:** On one disk of 112 MB, a job with a peak of 79 MB fails without a fault, beside a waiting job that stores 52 MB.
- **Cause:** Admission always starts the first open task of the job with the least booked need, because in a safe state that job can finish.
  Two things make the state unsafe:
  - A booking can exceed the disk although the job fits with single copies, as it includes what is held for reruns. In the seed, a job
    with 43 MB stored has a booked need of 192 MB. A takeover then starts a job with 11 MB of adopted files and a need of 116 MB, which
    counts as first although only 36 MB are free.
  - A lost output adds reruns to a job that needed no further space, after another job was admitted on that basis.
- **Since then:** A job's peak includes the [protected objects](protected-objects.md) that reruns may read, so a job with the first trigger no longer counts as fitting.
- **Not tried:** Keeping the turn with the job that stores the most while no job is safe, which changes the order of all large jobs and
  covers only the first trigger. The second needs a job to give up saved outputs and recompute them, against promise 3.
- **Workaround:** With `hold_on_failure`, `--resume` continues the failed job after the other has ended.
