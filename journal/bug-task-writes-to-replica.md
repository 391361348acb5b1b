# A task could destroy the saved copy of its input

**Found by** testers, which are models, on 0.6.0.

**How it showed.** With a container, a wrapper or an unprivileged worker, a task that appended to its input damaged the only replica. Its producer ran
again, and the job failed if a `rerun = "never"` task had read the first bytes. That took a copy of over 45 s, a kill of the worker during the copy,
or more linked files than half of `ulimit -Hn`.

**Cause.** Tasks got hard links to the replica. A lease held a writer back while the worker moved the replica to a new inode, but a lease expires, ends with the
worker, and needs a descriptor.

**Fix.** A task without an overlay gets a private copy, or a link to a copy that tasks share. The move to a new inode is deleted, and so is the search of `/proc/locks` for the writer.
The worker's state machine grants each copy and charges a shared one once. The copies do not count towards the attempt's peak, so no estimate or reservation grows by them.

| Option for a disk without room for the copy | Outcome |
|---|---|
| The scheduler books a copy of every input | Rejected on paper: a task whose inputs exceed half of the disk fits by the manual, and would fail |
| A link without write permission | Root and `chmod` ignore it, and `cp` passes the mode on |
| A read-only bind mount, or the immutable flag | They need privileges, `rm in/x` fails, and the flag outlives the worker |
| **A link with a lease that lets no writer through** | Chosen. The attempt is killed at once and runs again with booked copies, so nothing races the 45 s |

Downloads with a durable copy elsewhere are copied too, because the scheduler may promote one at any time.

A tester found three faults in the first rules for granting a copy.

| Fault | Rule |
|---|---|
| On a file system that another program had filled, the copy took the space of an exact `disk` hint, in every attempt | The reservations count against the file system's free space too |
| A `never` task that wrote to an input of a third of the disk got no copy, and ran twice | With a hint, its copies may take all unreserved space |
| A `never` task without a hint needed the space of its copy, and ran twice | Its copies take an eighth, because a write to an input is rarer than large outputs. That only moves the boundary: see [the open faults](bug-input-copy-takes-needed-space.md) |

**Not fixed.** On such a disk the lease still misses `open(O_RDONLY | O_TRUNC)`, a write while the worker dies, and a writer that survives the kill, as in Docker. If the leases
are used up too, a recomputable replica is linked with only a watch.

**Tests.** `tests/integration/test_input_copies.py` and `InputLinkerTest`.

**Cost.** One copy of each input for its first reader on a worker, and one more if it has others. A task without a `disk` hint may be restarted because a copy
has taken its space. [task-inputs.md](task-inputs.md#fourth-design-copies-instead-of-leases) has the measurements.
