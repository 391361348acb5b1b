# Three deletes removed last copies that no rerun could replace

- **Found by:** Testers (models) on real processes.
- **Symptom:** After one ordinary fault, an intact last copy was deleted.
  - A held job deleted both copies of a `rerun = "never"` output from which its lost, undelivered result was computed. The resume ran that task again.
  - A stall deleted a needed output to make space for its task's rerun, which a finished `never` task then rejected.
  - Two corrupt downloads deleted such an output from the store.
- **Cause:** Each delete had its own idea of what can be recomputed. All took `rerun != "never"` for that, although a finished `never` descendant or a
  kept result rejects other bytes. The hold counted failed tasks, but not abandoned results. `is_delete_allowed` knew neither.
- **Fix:** `is_replaceable` is the one predicate. It follows the inputs without a copy, because their tasks would rerun too. An abandoned result counts like a
  failed task of its component. `may_delete_last_copy` checks the delete of every last copy from the graph and the rows alone. The simulator's checker has its own version.
- **Tests:** `last_copy_test.cc`: `HoldKeepsTheNeverOutputFromWhichALostResultDerives`, `RerunThatMayBeRejectedWaitsBesideTheLastCopy`,
  `CorruptDownloadsDoNotEndAStoredCopyWhoseRerunMayBeRejected`.
  The planted bug `irreplaceable_last_copy_deleted`: with the scheduler's own check removed too, the checker failed at seed 26 of `--hold --minimal-disks`, while it also covered the [eviction](bug-eviction-of-held-output.md).
  3,000 seeds of `--exports` did not reach the corrupt downloads.
- **Cost:** A rerun that does not fit beside such an output waits for disk space, even if it would have reproduced its bytes.
  A stored copy of one that is really lost is given up after 10 minutes.

| Option that was not built | Why not |
|---|---|
| Fail only the rerun that does not fit | The job then ends and deletes the same output. Most reruns reproduce their bytes, and one more worker lets them finish |
| Protect these outputs with two copies | It would double the space of every ancestor of a `never` task |
| Keep the inputs of an irreplaceable output's task | The same |
