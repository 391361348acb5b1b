# `tail --pid $$ &` never ended

Found by a tester, which is a model. The task failed at `background_timeout`, although its helper exits with the shell.

**Cause.** The worker kept the shell as a zombie during the wait, so that its id, which names the session and the group, was not reused.
`kill -0` finds a zombie.

**Fix.** At its first inspection, the worker reaps the shell and keeps another member of the session as the zombie. If every helper has left
the session, nothing could reserve the id, so the shell stays.

The first version kept that member until the end, so another tester, also a model, had `tool & tail --pid $! &` hang instead. Now each
inspection passes the role on to a live member.

**Test.** `tests/integration/test_task_surroundings.py`.

**Cost.** Such a helper ends up to 1 s late. One that has left the session, and waits for its last member, still hangs until
`background_timeout` (`detached_helper_waits_for_zombie`).
