# A job that fits fails if the outputs of its tasks differ greatly in size (open)

- **Found by:** A review (a model). `tests/known_bugs/documented/uneven_outputs_fail_job_that_fits.py` shows it.
- **Cause:** A hint does not say how it divides among a task's outputs. The order is chosen at submit, and one that is better for an even
  division wins over the depth-first order.
- **Tried and undone:** Choosing another order only if its worst division needs no more than the best division of the depth-first order.
  The script then holds. But an ordinary job that finishes now failed for space on the same disk of 100 MB: ten samples, each split evenly
  into ten regions of 3 MB that are sorted and called, with a joint call per region. Its depth-first order stores nearly every split.
- **Not tried:** Choosing by the size of the disks. Workers may join after the submit, and generous hints would still select the
  depth-first order for such a job. A full fix needs a hint per output, or a change of order once the first split has shown its sizes.
- **Workaround:** Give the large output a task of its own.
