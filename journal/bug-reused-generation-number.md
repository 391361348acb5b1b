# Two recoveries reached one generation number, and a history was deleted without a copy

**Found by:** A tester, which is a model. It recovered from the survivor, and then from a lost member's directory. When the
survivor's directory returned, its jobs were deleted silently; in a restart of all three, those of the other two were. The same
tester saw the opposite: after two plain restarts, a member that only lagged kept a `journal-replaced-*` with a false warning.

**Cause:** A number stood for a history, although a recovery numbers from the present directories only. A member also knew only
the base of the latest generation. The journals of two single schedulers had the first mistake too.

**Fix:** `journal/history` has the generation's random id and the bases of the last 16 generations. Only these show that a
journal is the base, or a prefix that may be deleted. Among equal numbers, the id that two members have wins.

**Test:** `test_two_recoveries_keep_both_histories`,
`test_journals_of_two_single_schedulers_are_both_kept` and `test_member_that_has_missed_generations_keeps_no_copy`.

**Cost:** One more synced file per generation, and a larger status. A member that returns with a single scheduler's journal always
keeps it. Two journals that 0.4.0 wrote have no ids, and are still compared by number. An abandoned history with a higher
number needed [a further fix](bug-abandoned-history-wins-restart.md).
