# Damage that zeroed the end of the journal lost acknowledged jobs silently

**Found by:** The review of [the fix for a damaged last record](bug-damaged-last-record.md), by a model. With the segment's last
block set back, a scheduler started with one of two acknowledged jobs.

**Cause:** The marker that proved a group to be synced followed it in the same file, mostly in the same block. Damage that removed
both looked like a torn write.

**Fix:** The second sync of a group commit stores the position in `journal/synced-position` instead of a marker. A journal that
ends before that position is an error, which also covers a lost last segment. A slot in the segment's header was rejected by
argument: a short journal has its header and its records in one block.

**Test:** `DurableRecordTest`, and `test_damage_to_the_last_acknowledged_record_is_an_error`.

**Cost:** One more file, and still two syncs per group commit. A copy that was taken while the scheduler ran can be refused until
that file is removed. If both files are set back together, the directory is an outdated copy, which only a worker detects.

**What failed:** A tester, which is a model, restored a member from such a copy, and it exited instead of fetching the journal. A
member now opens that journal without changing it, and reports the error only if it would be the base of a generation. Dropping the
check for members was rejected by argument: a single survivor, or a single scheduler that joins a group, would lose records silently.
Tests: `test_member_returns_from_a_backup_that_was_copied_while_it_ran` and
`JournalThatEndsBeforeItsSyncedPositionOpensButIsNeverTheBase`. A copy is still refused if it lacks a segment, has a gap inside
one, or began before the member's first record and so has no generation.
