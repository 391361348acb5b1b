# A member with a damaged graph was listed as a follower

**Found by:** A tester, which is a model, flipped a byte in one member's graph. It logged nothing, and exited when it was elected.

**Cause:** `GraphCache` found the damage and discarded the error. Nothing looked for a missing graph.

**Fix:** The member reports `lacks_graphs`, is listed as `catching-up`, and requests a full checkpoint, from which it takes that
graph. Each new leader lists the needed graphs, which finds missing ones. The member stays current, and may still lead if no
other can: treating the damage as a gap would leave a sole survivor waiting for ever, even for an unused graph.

**Test:** `test_member_fetches_a_damaged_graph_before_it_is_a_follower` and `test_members_remove_unused_graphs`.

**Cost:** A repair sends all graphs through the log.

**Not covered:** A member that lacks a graph file and wins the first election after a restart of all three exits with the file's
name. It fetches the graph at its next start.
