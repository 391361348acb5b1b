# A starting task was killed for the worker's own memory

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** About 1 in 500 tasks that run `true` was out of memory. It probably also failed
`test_local_retry_does_not_exceed_machine_memory` once under ASan, whose worker is large: one attempt wrote nothing.

**Cause.** Until its execve, the first process shares the worker's address space.

**Fix.** Memory is measured only after the execve, and not while kcmp shows the worker's address space.

**Test.** `test_task_memory.py`, which blocks the execve with a file lease.

**Cost.** None.
