# One damaged graph on the member with the longest journal stopped the group

**Found by:** A tester, which is a model, after a power cut while the leader was one record ahead. That member exited at every
start, although both others had the graph intact.

**Cause:** Graphs travelled only through the log, from a leader. After a restart of all three only the longest journal is current,
so only its member could lead. If another one won the election, it did not even hand over to a member that lacks a graph.

**Fix:** An elected member that cannot load a graph fetches it by its token from another member, current or not, and a
member that is not current hands over to any that is. Choosing a shorter journal
instead would lose acknowledged records if that disk were outdated.

**Test:** `test_member_with_the_longest_journal_fetches_its_damaged_graph` and
`test_graph_that_is_damaged_on_every_member_is_an_error`.

**Cost:** One more kind of request between members. A member reads the graph on the thread that sends its statuses.
