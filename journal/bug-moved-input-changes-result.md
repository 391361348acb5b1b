# A write through a moved input changed another task's result

**Found by** a tester, which is a model, in the [copies of inputs](bug-task-writes-to-replica.md). No release had it.

**How it showed.** One task moved its input to a directory of the machine, and a second one edited it there. A third, which only read that input, delivered the edit with exit code 0.

**Cause.** The moved file was a hard link to the shared copy. The worker attributed a write to the only running attempt that had the input, and let it continue.

**Fix.** A write to a shared file repeats every attempt that has it, and later readers get private copies.

| Option | Rejected, because |
|---|---|
| Compare the link count at the time of the write | The writer may delete its link first, and the reader its own |
| Let an attempt continue if no other link is known to have existed | Built first. It missed a program that writes to the shared copy at its own path, which 0.6.0 noticed |
| Find the writer in `/proc/locks`, as 0.6.0 did | That needs a lease and a descriptor for each file |

**Not fixed.** A `chmod` or `touch` through such a link is still attributed to the only running attempt, as in 0.6.0.

**Tests.** `test_write_of_another_program_reaches_no_result` in `tests/integration/test_linked_inputs.py`, and
`test_write_through_a_moved_input_does_not_reach_a_reader` in `tests/integration/test_input_copies.py`.

**Cost.** A task that opens a shared copy for writing runs twice, even if it is alone. An input's first reader on a worker, and those after such a write, have private copies.
