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
- **Cost:** A job behind one that never gets its GPU [can wait](bug-waiting-job-blocks-another.md) without end, with a note. A job that does not fit takes up to
  two more leases to fail. A directory is booked only once it exists.
