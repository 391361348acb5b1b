# A write through a moved input changed another task's result

**Found by** a tester, which is a model, in the [copies of inputs](bug-task-writes-to-replica.md). No release had it.

**How it showed.** One task moved its input to a directory of the machine, and a second one edited it there. A third, which only read that input, delivered the edit with exit code 0.

**Cause.** The moved file was a hard link to the shared copy. The worker attributed a write to the only running attempt that had the input, and let it continue.

**Fix.** It does so only if the copy had no unknown link when the present attempts began to share it, and no other attempt has started on it since. Otherwise all its attempts run again, and later readers get private copies.

| Option | Rejected on paper, because |
|---|---|
| Compare the link count at the time of the write | The writer may delete its link first, and the reader its own |
| Repeat every attempt that writes to a shared copy | A task that is alone with its input would run twice |
| Find the writer in `/proc/locks`, as 0.6.0 did | That needs a lease and a descriptor for each file |

**Not fixed.** A `chmod` or `touch` through such a link is still attributed to the only running attempt, as in 0.6.0.

**Test.** `test_write_through_a_moved_input_does_not_reach_a_reader` in `tests/integration/test_input_copies.py`.

**Cost.** A task that writes to a shared copy runs twice if an earlier reader's sandbox still existed when its own was prepared.
