# An attempt never ended while a process could not be killed

Known from a review by a model. A task with `timeout = "2s"` ran on while its process belonged to another user, as after `sudo`.

**Cause.** The launcher waited for every process without looking at the result of `kill`.

**Fix.** After 5 s of `EPERM`, the attempt ends and names the process. It gets no retry, which would run beside that process.

**What cannot be fixed.** The process keeps running, since only its user can end it. One in an uninterruptible call still holds its attempt:
it has SIGKILL pending, but its last call may yet write, so neither a retry nor a delete of the sandbox is safe.

**Test.** `tests/faults/test_worker_permissions.py`.

**Cost.** Three more system calls per attempt. The outcome is `background_timeout`, which has the same handling.
