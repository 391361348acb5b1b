# A member left its generation while its disk hung

- **Found by:** A tester (a model).
- **Symptom:** After a member's file system had hung for 34 s, the loss of another member stopped the group. The member did not
  reliably exit after a minute either.
- **Cause:** etcd blocks first and delivers no entry, so the journal thread had no write that could hang. The member took the
  silence for a deadlock.
- **Fix:** After 3 s without a command, the journal thread rewrites the file of the reserved generation. A hang then shows as usual.
- **Test:** `MemberTest.StaysInItsGenerationAndThenFailsWhileItsIdleDiskHangs`.
- **Cost:** Two syncs every 3 s while no entry arrives.
- **Regressions,** found by another tester (a model):
  - When a file system that all three members share hung for 66 s, the probe made them exit, and the group stayed down. A pending
    probe now counts towards the exit only while both other members answer and are not stalled.
    Test: `MemberTest.OutlastsTheHangOfAnIdleDiskThatAllMembersShare`. A member with a record to store still exits.
  - With 0.6 s per sync, each probe reset the deadlock timer, so a hung etcd was never replaced. A stalled disk or peer now only
    suspends that timer. Test: `MemberTest.LeavesADeadlockedGenerationAlthoughEachProbeStallsAllMembers`.
    The 4 s before a hang shows therefore count towards the timeout after it.
