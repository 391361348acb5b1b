# A group accepted a member of another release

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A 0.3.0 member was listed as `follower`, and exited when it was elected, so one fault stopped the group.

**Cause.** The members' status had no version.

**Fix.** It has the protocol version. A member ignores one with another version and logs why, and `handoff schedulers`
lists it as `incompatible`.

**Test.** `MemberWatcherTest.MemberIgnoresAMemberOfAnotherRelease`.

**Cost.** An upgrade across protocol versions pauses the group until all three members run the new release.
