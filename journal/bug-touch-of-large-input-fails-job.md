# `touch` on an input without room for a copy fails the job

- **Found by:** A tester (a model). 0.6.0 has it too.
- **Symptom:** Without an overlay, a task that runs `touch` on such an input fails its job for space. `touch -c` passes.
- **Cause:** `touch` opens the file for writing, which the lease cannot tell from a write. The next attempt then needs a copy, which does not fit.
- **Open.** No fix was tried.
- **Test:** `touch_of_large_input_fails_job`.
