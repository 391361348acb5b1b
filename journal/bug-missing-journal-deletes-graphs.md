# A start without the journal deleted the graphs, and any other file beside them

**Found by:** A tester, which is a model, started a scheduler once with an empty `journal/`, after which the intact journal no longer started.
A first start in a project directory also deleted the user's own `graphs/`, recursively.

**Cause:** No journal file meant a new cluster, and garbage was every entry of `graphs/` that the journal did not name.

**Fix:** Stored graphs without a journal are an error, for a member too. Garbage is only a regular file with a token's name. A
member that replaced its journal deleted foreign files in `journal/` in the same way, and now keeps them.

**Test:** `test_graphs_without_a_journal_are_an_error`, `test_garbage_collection_keeps_files_of_the_user` and
`test_member_that_only_lags_keeps_no_copy_and_the_files_of_the_user`.

**Cost:** To empty a state directory, removing `journal/` is no longer enough.
