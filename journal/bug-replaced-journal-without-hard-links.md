# A member could not catch up where hard links fail

**Found by:** A tester, which is a model, by reading. With `graphs/` as a mount of its own, a member that had to keep its journal
then exited at every start.

**Cause:** `journal-replaced-*` was made of hard links only.

**Fix:** A file that cannot be linked is copied.

**Test:** `test_replaced_journal_is_kept_where_hard_links_fail`.

**Cost:** The space and the time of the copies, on such filesystems.
