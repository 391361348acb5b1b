# A leader that cannot receive large packets stays the leader (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Every lease lapsed and no worker could rejoin, while `handoff schedulers` showed one leader and two followers.

**Cause.** `transfer_leadership_if_isolated` compares the numbers of workers that watch each member, and those connections carry only small frames.

**Open.** No fix was tried. Proposed rule: The leader counts only the workers that have a session.

**Test.** In `tests/known_bugs`: `core/leader_with_mtu_mismatch_stops_group.py`.
