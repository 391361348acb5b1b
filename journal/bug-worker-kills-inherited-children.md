# The worker killed the children that it had inherited

- **Found by** a tester, which is a model.
- **Symptom:** after `handoff scheduler & exec handoff worker`, the scheduler got SIGKILL within 30 ms.
- **Cause:** the worker and its supervisor took every descendant without a task's marks for an escaped process of a task.
- **Fix:** the descendants at the start, and the members of their sessions, are exempt. A task always has a new session. A fork at
  the start would be exact, but the worker would lose the process id that service managers signal.
- **Test:** `tests/integration/test_inherited_children.py`.
- **Limit:** a daemon that such a child detaches after the worker's start is still killed.
