# Unreproduced tasks flood the journal (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The journal's traffic was 8 MB for 2,000 such tasks, and 648 MB for 20,000, whose first run wrote 2 MB.

**Cause.** `fail_unreproduced_task` appends to `JobTotals.unreproduced_fingerprints`, and `record_changed_totals` journals the whole message in each
turn.

**Open.** No fix was tried. Proposed rule: The mark belongs to the task's own record.

**Test.** In `tests/known_bugs`: `scale/unreproduced_tasks_flood_journal.py`.
