# An attempt read another program's write to its linked input

Known from a review by a model. A program overwrote a replica, and its only running reader delivered the changed byte.

**Cause.** A lease break does not name the writer, and the worker assumed that a sole running user was the writer.

**Fix.** `/proc/locks` lists the processes that wait for the lease. The user keeps the inode only if all of them are its own. Otherwise it
runs again with copies. Repeating every writer would be simpler, but would duplicate each task that updates an input, as `sqlite3` does.

**Test.** `tests/integration/test_linked_inputs.py`, and `InputLinkerTest.WriteOfAnotherProgramInvalidatesSoleRunningUser`.

**Cost.** Docker's processes are not the worker's descendants, so a task in Docker that writes to a linked input runs twice.
