# The survivor of a new group could look like a new member

- **Found by:** It was a documented limit.
- **Symptom:** One member stopped in the group's first second, and the other two later lost their disks. The group then started empty without asking for `--confirm-journal`.
- **Cause:** Two members acknowledged records although the third had stored nothing that tells it from a new one.
- **Fix:** The founders of a group's first generation acknowledge nothing until each member's journal has a generation's number. Until then all report `catching-up`, and the leader logs which member it waits for.
  At first they reported `leader` and `follower` earlier, and a fault test that then hung a follower's disk stopped the group.
- **Test:** `GroupScenarioTest.NewGroupAcknowledgesNothingWhileAMemberLooksNew`.
- **Cost:** A group whose member stops in its first second waits for that member. It needed all three to start anyway.

A member with a replaced disk still looks new until it has caught up. Waiting for it would let one machine stop a running group.
