# After a takeover, a rollback needed a `never` output that mirroring had deleted

- **Found by:** The simulator, with seed 1740002353 of `--hold --minimal-disks`. A model examined it.
- **Symptom:** Without a loss after the takeover, a task failed with `has replica_count=0 and its producer has rerun=never`.
- **Cause:** The takeover adopts a `never` task without its deleted output if no rerun can reach the readers of that output. It assumes
  that a task whose output has two copies does not rerun. But the new job deleted such an output after its last open consumer. The
  rollback of an unrelated rerun then needed it, its producer wrote other bytes, and that rolled back a reader of the deleted output.
- **Fix:** A job that mirrors and has a `never` task keeps its adopted outputs while a rerun in their component is open.
- **Test:** `TakeoverRollbackTest`. With the fix, the seed gets faults around its takeover, and so another history.
- **Cost:** Those outputs use space for longer. A stall may still evict them, as the last step before those that need proof, so on disks
  without room for them the failure remains possible. The job is then held, and the next resume runs the `never` task again.
- **Rejected:** Assuming at the takeover that such a producer reruns. That would run `never` tasks again in jobs that repeat their bytes.
