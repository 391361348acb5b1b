# Finished outputs without a hint are discarded on a nearly full disk

- **Found by:** A review (a model). **Open:** `tests/known_bugs/documented/finished_outputs_without_hint_are_discarded.py`.
- **Symptom:** Four tasks of unknown size start on a disk of 40 MB and write 8 MB each. Some are discarded and run again.
- **Cause:** With all four stored, the next task of the serial order, which writes 8 MB too, would not fit, and the job is promised
  to finish.
- **Why no fix was made:** The size of a task without a hint is unknown until it ends, even if others of its class have run. So
  any task that starts ahead of the order may fill the space that an earlier one needs. The scheduler can then discard it before
  it is saved, delete it after that, which breaks promise 3, or fail the job. The only way to avoid all three is to run one such
  task at a time. A `disk` hint avoids the discard.
- **Kills within a reservation:** The worker kills an attempt within its reservation only if the disk is over its limit and no running
  attempt exceeds its own. With a hint, no overrun may take the reserved space, so that takes an
  [input copy on a lone attempt](bug-input-copy-takes-space-of-hint.md). Without a hint the reservation is a guess, and a finished
  attempt may keep outputs in that space. Protecting the guess would discard the finished attempt instead of a running one.
