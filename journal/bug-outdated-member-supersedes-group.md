# A journal that a single scheduler had refused as outdated superseded two current ones

**Found by:** A tester, which is a model. It tried "To go back" on a member that lagged, and that scheduler exited with "outdated
copy". In the next start of all three, this journal replaced both others, and the leaders exited.

**Cause:** The fix for [going back](bug-back-to-one-scheduler.md) writes `journal/ended-generation` before any worker has reported,
and that file outranked every position of its generation.

**Fix:** A member reads the worker's mark from such a journal, which then supersedes only empty ones until it is confirmed.
Removing the file instead would leave a crash between the two writes, and a comparison by position alone.

**Test:** `test_journal_that_a_single_scheduler_found_outdated_supersedes_no_member`.

**Cost:** The first start of a member on a former single scheduler's journal parses all its records.
