# After a failover, a silent worker delays a submit by 1.2 leases (open)

- **Found by:** A tester (a model). `tests/known_bugs/group/submit_waits_12_s_after_failover.py` shows it.
- **Cause:** After any start, the scheduler creates no job until its workers have reported, because one of them may prove the journal
  outdated. A new leader does the same.
- **Not tried:** Skipping the wait in every group would reuse job ids after a restore of all members, and a mark in the journal would be
  restored with it. A member could skip the wait if it has followed a leader for longer than the wait itself.
