# One worker's `Hello` made the current state directory unusable for good

**Found by:** Three testers, which are models. A worker had joined an old copy after a wrong restore, after a move, or in the
recovery from one survivor. On the current directory it then caused the mark "outdated copy", which nothing cleared. One flipped
bit in a worker's `identity` did the same.

**Cause:** A `Hello` shows that two histories differ, and the scheduler took that as proof that its own was the old one.
`identity` had no checksum.

**Fix:** The scheduler still stops and marks the journal, and the error has a code for `--confirm-journal`. That clears this one
mark and raises `confirmation_count`, which workers remember from each `Welcome`. A conflicting worker with a lower count is
refused, with its data untouched. One with an equal count still stops the scheduler, so later backups stay protected. `identity`
has a checksum, and a worker with a damaged one exits.

These were rejected by argument:

| Option | Flaw |
|---|---|
| An id per scheduler start | Once both copies have started, each has ids that the other lacks |
| Refuse only the worker in the mark | One stop for each worker of the other copy |
| A flag without a code | Left in a service's file, it confirms every later copy |

**Test:** `test_journal_conflicts.py`.

**Cost:** The current scheduler still stops once, until the operator decides. A refused worker needs `--reset`, which also drops
what it has of the current jobs. A worker that has seen fewer records of the other copy than this journal had is not detected,
unless a job's token differs.
