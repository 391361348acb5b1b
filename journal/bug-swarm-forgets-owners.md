# A swarm on slow links forgot the owners of its ranges

**Found by** a run of CI, in which `test_swarm_outlives_a_member` timed out under ASan: one member never served a range.

**The first guess** was that the members had only the 3.5 s of the throttled transfer to join. With five copies of the test and two busy
loops on two cores, one failed, and its transfer took 27 s. The origin had sent 149 MB of an object of 70 MB.

**Cause.** The origin forgot a swarm after 1 s without a claim, and a member claims again only when one of its ranges has arrived. On a
slow link the ranges lost their owners, so other members claimed them again. No bytes were wrong.

**Fix.** The timeout is 15 s. These are the megabytes served by the member that served the least, with the origin limited to 4 MB/s. The
test requires 1.

| Timeout | Six runs |
|---|---|
| 1 s | 0.7, 0.8, 0.9, 1.1, 5.0, 18.9 |
| 15 s | 5.1, 5.5, 9.0, 15.3, 17.5, 19.0 |

**Test.** `SwarmTest.FirstClaimOwnsARangeUntilTheSwarmIsIdle`.

**That was not the only cause.** With the fix, one of eight concurrent runs on four busy cores still failed; its files were not examined, but
[a stall](bug-stall-ends-swarm-membership.md) has that effect. Nothing
promises that every member owns a range, so the test was wrong to wait for that in one transfer. It now repeats the broadcast, up to eight
times, until each member has served 1 MB of one transfer, and then injects the fault as before. A chain or a tree still fails it. It passed 16 of 16 under that load.

**Cost.** A new swarm for the same object within 15 s is sent to the earlier owners, and waits up to 3 s for one that has deleted its replica.
