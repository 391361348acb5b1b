# One undeletable sandbox blocked its worker

Known from a review by a model. After a task had left an immutable file, its worker stayed `connecting` after the next reconnect.

**Cause.** A worker is ready only once it has deleted what the scheduler no longer knows, and it retried that delete without end.

| Option | Outcome |
|---|---|
| Let the state machine overlook such a sandbox | Not built: the idle timeout, the drain and the wait for space all count it too, and a restart forgets it |
| **Move it out of `jobs/`, and keep trying there** | Chosen. A rename needs no permission on the contents |

A job's directory is moved likewise, which covers a restart. The readable bytes reduce the disk limit that the worker reports.

**Test.** `tests/faults/test_worker_permissions.py`.

**Cost.** A new entry in the worker directory, which a drain leaves behind. A task that exceeds its reservation is still measured against the
whole limit.
