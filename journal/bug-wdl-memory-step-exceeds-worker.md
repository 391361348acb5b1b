# Open: a call's memory step exceeds a worker that fits the call

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A call whose `memory` depends on another call needs 5 GiB, and fails on a worker with 8 GiB.
- **Cause:** The attempts get powers of two plus 128 MiB, and the scheduler raises a step only if a worker has the whole next one.
- **Fix:** None yet. The scheduler would have to offer the largest worker's memory as a last step, and journal that amount.
- **Rejected:** Neither of these was built. Finer steps: 100 values would reach 94% of a worker, but a command that fails would run up to 100 times. The
  connected workers' sizes as steps: they miss a pool's later workers, and a resume could not attach once they had changed.
- **Tests:** `tests/known_bugs/documented/wdl_memory_step_exceeds_worker.py` shows it.
- **Cost:** A needless failure. `CALL.runtime.memory` in the inputs file avoids it.
