# The members of a swarm downloaded an object twice after one of them died

**Found by** a tester, which is a model.

**Symptom.** Nine workers read an object of 100 MiB, and the busiest was paused or killed. Others received up to 2.1 times its size.

**Cause.** A change or a failure of the primary source closed the assembler, which discards all blocks after the first gap. A
swarm's window is 64 MiB, and the dead member's range was that gap.

**Fix.** In a swarm, the fetcher and its assembler outlive the primary source. A new one from the scheduler takes over the open
ranges of the old one. If the primary source becomes unreachable after it has delivered bytes, the origin takes over. In the
tester's script, every surviving reader then received 1.00 times the size, in 3 jobs with SIGSTOP and 3 with SIGKILL.

**Cost.** The scheduler does not hear of that failure, as for any other member. If the origin fails afterwards, the report names
the earlier source. A source that has delivered nothing is still reported, and the later blocks are then discarded as before.

**Test.** `SwarmTest.ChangeOrLossOfPrimarySourceKeepsLaterRanges`.
