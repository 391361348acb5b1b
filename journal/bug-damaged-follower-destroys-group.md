# One damaged follower made all three members delete a graph

**Found by:** A tester, which is a model, flipped a bit in a follower's last record and let it become the leader. All three deleted the graph
of an acknowledged job and exited for good.

**Cause:** The new leader read its files again, took the damage for a torn tail, and sent its list of live graphs. Members
deleted the others before they checked the position of the next record.

**Fix:** A leader exits before it writes a record unless its journal ends at the position that it has synced. The list at the
start of a term deletes nothing; garbage is collected later, as in [bug-damaged-last-record](bug-damaged-last-record.md).

**Test:** `test_elected_member_with_a_damaged_journal_exits_alone`.

**Cost:** None beyond that entry's. A follower does not reread its journal, so the damage shows only at its election or start.
