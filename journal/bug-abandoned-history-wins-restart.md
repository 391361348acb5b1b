# The directory of a member that a recovery had abandoned won a restart of all three

**Found by:** A model that read the fix for [reused generation numbers](bug-reused-generation-number.md). The test then showed it:
after two more restarts, the abandoned history had the higher number, and replaced the journals of the other two members.

**Cause:** Only journals with equal numbers were compared by their ids.

**Fix:** With at most one damaged disk, every later generation descends from one that two members have. So a journal whose ancestors
lack such a generation is not a candidate, whatever its number.

**Test:** `test_two_recoveries_keep_both_histories` with `generation_count=3`.

**Cost:** None. The number still decides if only one other member has the new history, or if the abandoned one has had more than 16
generations or a single scheduler since the two diverged. The replaced journals are then kept as `journal-replaced-*`.
