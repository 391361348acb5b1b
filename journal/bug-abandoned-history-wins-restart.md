# The directory of a member that a recovery had abandoned won a restart of all three

[One rule](journal-histories.md) has since replaced these fixes, and closed the cases that are listed as open.

**Found by:** A model that read the fix for [reused generation numbers](bug-reused-generation-number.md). The test then showed it:
after two more restarts, the abandoned history had the higher number, and replaced the journals of the other two members. After the
first fix a tester, which is a model, still saw it in 3 of 24 sequences in which the abandoned history had had a single scheduler.

**Cause:** Only journals with equal numbers were compared by their ids. After the first fix, the number still decided wherever the ids
proved nothing: if only one other member had the new history, or the abandoned one had had over 16 generations or a single scheduler.

**First fix:** With at most one damaged disk, every later generation descends from one that two members have. So a journal whose
ancestors lack such a generation is not a candidate, whatever its number.

**Second fix:** The newest candidate needs proof against each other one: its ancestors cover that journal, or a second member has
reserved its number or has a later generation of its history. Otherwise all three members log the conflict and wait. A single
scheduler's journal keeps the ancestors in `journal/history`, which tells the generation that it ended from another with that number.

**Test:** `test_two_recoveries_keep_both_histories` with `generation_count=3`, `test_members_refuse_to_choose_between_two_histories`
and `JournalComparisonTest`.

**Rejected:** A higher limit than 16 ancestors enlarges every status, and only moves the bound. Letting two members win whenever the
ancestry is unknown would choose two old backups over the current journal.

**Cost:** Two outdated or empty disks beside the current one may need the operator, where the number used to choose correctly. The order
still decides between two single schedulers' journals, and against a journal that 0.4.0 wrote. The replaced one is then kept as
`journal-replaced-*`.

## Cases that the second fix missed

A tester, which is a model, found three. In each, the journal that loses is kept as `journal-replaced-*`.

- A single scheduler runs on a stopped member's directory while the other two continue. Its
  journal supersedes every position of the generation that it ended, because the position at which it began is not stored. 0.4.0 chose correctly.
- A journal without a generation is ordered by position alone, so the longer of two diverged ones wins.
- A member keeps the `group-generation` of an abandoned history after it has fetched the
  current journal, and that number counts as its vote for the abandoned one.

**Third fix:** Each case is now a refusal. A single scheduler's journal does not supersede a longer one of the generation that it ended;
the documented way back chooses the longest. A journal that was never in a group conflicts with one whose oldest ancestor is shorter.
A reservation does not count if the member's own journal is known to have another history.

**Test:** The last four cases of `JournalComparisonTest`, and
`test_journal_of_a_single_scheduler_conflicts_with_longer_ones_of_the_group_before_it`. That test used to expect that the single
scheduler's journal wins, but its directories cannot be told from those of the first case.

**Cost:** After a single scheduler has run on a lagging member's directory, the other two must start on empty ones.

## A longer journal of a single scheduler

A tester, which is a model, showed that the single scheduler still won if it had written at least as many records as the other two
members meanwhile. The positions were then those of a correct way back. Two single schedulers' journals were still chosen by length.

**Fourth fix:** A single scheduler's first start stores its position in `journal/history`. Its journal then supersedes only one that the
ancestors cover; a generation that its member had merely joined counts for nothing. Two single schedulers' journals are a conflict unless
their contents have the same digest, which a member computes when it opens one, so that also covers the journals of earlier releases.

**Test:** `test_longer_journal_of_a_single_scheduler_conflicts_with_later_records_of_the_group`,
`test_members_refuse_to_choose_between_two_single_schedulers`, `test_copies_of_a_single_scheduler_form_a_group` and `JournalComparisonTest`.

**Changed checks:** The second of these expected the longer journal to win. `SingleSchedulerSupersedesTheGroupThatItEnded` expected that of
a member that had missed a generation, which is the loss itself. `test_group_becomes_a_single_scheduler_...` chose the last leader's
directory after a crash, and now chooses as the manual says. The peers of `MemberTest` had no generation, and so were two single schedulers.

**Rejected:** An id for each start of a single scheduler would recognize an old backup as a prefix, but needs another file and a bound.

**Cost:** The members also refuse a single scheduler's directory beside its own old backup. The manual's conversion uses empty directories.

**Open, from reading the code:** A stale reservation still counts if the abandoned history has had a single scheduler or over 16
generations, because its ancestors then prove no other history. A directory without `journal/history`, whose group last ran 0.4.0, has no
stored position.

## An outdated backup from before the conversion

A tester, which is a model, started a single scheduler on such a backup. A worker marked it as outdated, but the records of that start put it
past the conversion, so the third fix refused the next start of all three. The mark was read only from a former member's journal.

**Fifth fix:** The mark is read from every single scheduler's journal, and such a one yields to a group's. It is kept as
`journal-replaced-*`, with a warning. It does not yield to another journal that was never in a group, because a worker that has joined an old
backup marks the current journal too.

**Test:** `test_outdated_backup_from_before_the_conversion_yields_to_the_group_unless_confirmed` and `OutdatedBackupYieldsToItsGroupButNotToAnotherSingleScheduler`.

**Not changed:** The refusal of a single scheduler's directory beside its own old backup. It needs a conversion in which a new member starts
on that backup instead of an empty directory, and after a snapshot nothing shows that the backup is a prefix. Once one member has the
group's journal, any backup from before the conversion is accepted.

## Still open: two recoveries under 0.4.0

`upgrade_chooses_abandoned_journal` starts three directories that 0.4.0 wrote. One has an abandoned history with a higher generation, and it
replaces the journal of the other two, so the group lacks an acknowledged job. Such directories have no `journal/history` that could show the
divergence. No fix was tried: a refusal of unequal journals would also refuse the upgrade of a group with a lagging member.

## A confirmed journal yielded to an abandoned group

A tester, which is a model, started all three members with the `--confirm-journal` code of such a backup, and the group's journal replaced it.
Only a leader read the option, so the fifth fix saw the mark.

**Sixth fix:** A member ignores the mark that its code matches. The members then refuse to choose, as for an unmarked journal. The cases
`printed` and `wrong` of the test above cover it.

**Open:** An unmarked journal that is not longer than the journal at the conversion counts as an old backup, and so does a confirmed one. It is
kept as `journal-replaced-*`. A refusal needs a new field in `JournalVersion`, which was not tried. The script is
`confirmed_short_journal_yields_to_group`.
