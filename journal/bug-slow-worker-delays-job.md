# A slow worker costs more than a dead one (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** On 32 machines with 0.6.0, a job of 163 s took 348 s with one link of 100 Mbit/s, over 500 s with one disk of 10 MiB/s, and 164 s with
one worker cut off. Each is one run.

**Cause.** `get_link_rate` takes a factor below 4.5 for noise, and dispatch knows only the slowdown of run times, so the worker keeps getting tasks.
`recover_object` reruns only lost objects. `handle_fetch_failed` starts a relay only if no source is left, so a receiver alternates between two
unreachable holders.

**Open.** No fix was tried. Proposed rule: Detect a slow worker from its heartbeats' byte counts, suspend it, recompute its only copies while that
beats its backlog, and relay once all holders have failed. In the simulator, a prototype took the slow link from 354 to 177 s, and the slow disk from
368 to 178 s. Suspension alone gave 200 to 364 s for the link. The prototype lacks an admission check, and gains nothing for `never` outputs.

**Test.** In `tests/known_bugs`: `scale/slow_worker_costs_more_than_dead_worker.py`.
