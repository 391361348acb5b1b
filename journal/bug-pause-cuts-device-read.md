# A pause cut short a read of `dd`

Found by a tester, which is a model. `dd if=/dev/urandom bs=64M count=40` wrote less after a scheduler outage, with exit code 0.

**Cause.** A signal makes a read from such a device return early, and `dd` counts that as a block.

**Fix.** The pauser compares the bytes read with the size of the call in which `dd` has stopped, as it does for
[writes](bug-tasks-observe-the-pause.md), and the attempt is repeated. Other programs are exempt, because `head -c` and `cat` read on.

**Test.** `tests/faults/test_paused_streams.py`.

**Cost.** Such a task runs again after a pause. A program of the user's that ignores the count of that read is not covered.

**A `timeout` in the command.** The same tester had `timeout 8 ...` expire in a pause, which used a retry. Linux cannot stop a process's
clocks, so a paused attempt that ends with code 124 is repeated without one. Any other timer of a task still sees the pause.
