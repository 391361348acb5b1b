# A job that fits fails if the outputs of its tasks differ greatly in size (open)

- **Found by:** A review (a model). `tests/known_bugs/documented/uneven_outputs_fail_job_that_fits.py` shows it.
- **Cause:** A hint does not say how it divides among a task's outputs. The order is chosen at submit, and one that is better for an even
  division wins over the depth-first order.
