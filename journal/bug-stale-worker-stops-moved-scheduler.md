# A worker that has joined an old copy stops the current scheduler once (open)

**Found by:** A tester, which is a model. `tests/known_bugs/operator/moved_scheduler_is_invalidated_by_stale_worker.py` shows it.
Nothing is lost: [`--confirm-journal`](bug-hello-condemns-current-journal.md) continues all jobs.

**Why it stays:** Two copies of one directory have both run, and a worker brings records of one to the other. The scheduler sees
the same whether it is the moved original or a wrong restore, and in the second case it must stop. These options were rejected by
argument:

| Option | Flaw |
|---|---|
| Continue if this copy has accepted a job since its start | So has a wrong restore; `test_older_journal_is_detected_after_it_has_grown` |
| Continue if the worker has no files and no unknown job | The other history may have finished a job, whose files are gone. This one would run it again |
| Continue if more workers agree than conflict | A wrong restore meets the workers in any order, and new workers always agree |
| Store the scheduler's address, and refuse the old one | The old copy has the old address, and never learns of the move |

Not built: continue if the other copy started after this one, from a position that this one has too, and refuse only the worker. Each
worker would have to store when and where its scheduler started, and the rule would rest on the clocks of two machines.
