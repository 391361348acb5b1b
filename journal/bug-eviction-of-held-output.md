# An eviction can take a held output whose rerun will be rejected

- **Found by:** Reading the code. A tester (a model) found the three regressions of the fix.
- **Symptom:** A job with `hold_on_failure` keeps a random output for a failed reader, and a finished `rerun = "never"` task has read it
  too. Another task evicts it. The resume repeats its task, whose other bytes are rejected.
- **Cause:** An output that only a takeover would read may be evicted whenever its task can rerun.
- **Open.** The fix that was tried, and undone: never evict such an output if `is_replaceable` is false.

| Regression | Cause |
|---|---|
| A resume in which a new step fails for every sample never ended, without any fault | Each input of a failed task had an expected digest, and so filled the disk for good. The hold begins only after the other tasks |
| Two bytes of a held job made another job wait that could never fit | No job failed for space while any such output existed |
| The scheduler blocked beside a held task with 30,000 outputs | The search for victims called `is_replaceable`, which visits all their readers, once per output |

The simulator's checker and the promise that a job which fits finishes also needed an exception. A hang in plain use is worse than a rejected rerun, which takes
a full disk and a random step. A next attempt should hold the job at once when only such outputs block it, and cache the answer per task.

- **Tests:** `held_output_is_evicted_and_rejected` shows the bug. `JobGoesOnWhenTheKeptInputsOfFailedTasksFillTheDisk` guards against the first regression.
