# Jobs that fit failed for space, or hung

- **Found by:** Testers (models); K31 came from the simulator.
- **Symptom:** A job failed when a worker drained or restarted, when another job waited for a GPU, when it read a
  directory, or when a rerun wrote beside its own outputs. Another hung behind an uncollected result of one byte. Inputs
  that fit no disk failed the whole job, and a task with an exact hint was started on less and killed.
- **Cause:** One value said both whether a stall may overcommit and whether it may fail, and failing was the default. A
  drain filled the remaining disks, and booking ignored the inputs in a sandbox.
- **Fix:** `StallRules` separates the two, and `shortage.cc` fails a job only in a deadlock or if it exceeds all disks.
  A drain moves what admission allows, and pauses for the last resort. Booking and reservation share
  `get_sandbox_bytes`.
- **Tests:** `test_space_failures.py`, `TaskWaitsForTheSpaceOfAHintThatFitsTheDisk`.
- **Second fix:** The inputs in a sandbox were booked only once they existed, so tasks that ran ahead could take their space.
  A task with `copy_inputs` now books its producers' hints until then. A fixed margin per job was tried first, and kept too
  many tasks from running ahead. Directories turned out to need nothing:
  packing one takes twice its size, so an exact hint already covers the replica and one unpacked copy.
  Test: `test_tasks_that_run_ahead_leave_space_for_the_copy_of_a_later_output`, which failed only for `copy_inputs`.
- **Cost:** A job behind one that never gets its GPU [can wait](bug-waiting-job-blocks-another.md) without end, with a note. A job that does not fit takes up to
  two more leases to fail.
