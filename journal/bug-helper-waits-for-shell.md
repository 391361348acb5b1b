# `tail --pid $$ &` never ended

Found by a tester, which is a model. The task failed at `background_timeout`, although its helper exits with the shell.

**Cause.** The worker kept the shell as a zombie during the wait, so that its id, which names the session and the group, was not reused.
`kill -0` finds a zombie.

**Fix.** At its first inspection, the worker reaps the shell and keeps another member of the session as the zombie.

The first version kept that member until the end, so another tester, also a model, had `tool & tail --pid $! &` hang instead. Now each
inspection passes the role on to a live member.

That left `tool & setsid tail --pid $! &`, which 0.4.0 ran, because the session had no other member. The attempt now moves on to the
helper's session, whose id the helper reserves. Only a process with the attempt's tag qualifies, so the final kill cannot reach another program.

**Test.** `tests/integration/test_task_surroundings.py`.

**Cost.** Such a helper ends up to 1 s late.
