# A takeover fails when it rolls back an adopted `never` task (open)

- **Found by:** A tester (a model). Release 0.4.0 has it too.
- **Symptom:** A corrected step needs a deleted output of a random task, which is also an ancestor of an adopted task with
  `rerun = "never"`. The rerun differs, and the job fails with "input split/x changed in a rerun, and the task has rerun=never".
  Without `hold_on_failure` the same resume finishes. No wrong result is delivered, and one more `--resume` finishes the job.
- **Cause:** `roll_back_consumer` treats an adopted commit like one of the job's own.
- **Considered, not implemented:**
  - Not adopting a `never` task whose ancestor must rerun. Whether the ancestor is deterministic shows only after its rerun, so this
    would discard irreplaceable outputs in the usual case, in which it is.
  - Running the adopted task anew in the rollback. That needs a journaled flag for adopted commits, and a `never` task that returns from
    `finished` to `pending`. Its consumers would have to become stale at once, because `discard_unsaved_outputs` forgets the bytes that
    they have read, and nothing holds its inputs for a rerun. It is the right fix, but a mistake in it would give a wrong result,
    where the bug costs one resume.
- **Script:** `tests/known_bugs/space/takeover_rolls_back_adopted_never_task.py`.
