# Going back to one scheduler, and to a group again, dropped acknowledged jobs

**Found by:** Two testers, which are models, with a slow disk on the leader. The documented steps kept its directory, which lacked
two of three jobs. In a new group, a former member's longer journal then replaced the single scheduler's.

**Cause:** Two followers make a record durable without the leader, and a stop discarded the leader's queued writes. A journal
without a generation was compared by its position alone.

**Fix:** A stop completes the queue, and a leader acknowledges only entries that are in it. A crash can still leave the leader
behind, so the procedure now chooses the directory by the generation and position that a single scheduler's refusal prints.
A single scheduler records `journal/ended-generation`, and its journal supersedes that generation's. Using `group-generation`
directly would be wrong: a backup from before the group that has begun to catch up has the same files.

**Test:** `test_leader_with_a_slow_disk_completes_its_journal_when_it_stops`,
`test_refusal_of_a_single_scheduler_identifies_the_newest_journal` and
`test_journal_of_a_single_scheduler_conflicts_with_longer_ones_of_the_group_before_it`.

**Cost:** A stop waits for one more write, and the procedure has one more step.
