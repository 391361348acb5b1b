# A set-group-ID program outlives its job (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The agent still ran 35 s after its job, with `background = "kill"`.

**Cause.** `read_tag` uses `prlimit`, which fails for a set-group-ID program, and `find_owner` may read neither its directory nor its descriptors.

**Open.** No fix was tried. Proposed rule: Read the tag from `/proc/PID/limits`, which every user may read.

**Test.** In `tests/known_bugs`: `worker/ssh_agent_outlives_job.py`.
