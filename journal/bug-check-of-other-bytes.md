# A resume exited with 0 although its check had not seen the delivered bytes

Found by three testers, which are models.

**How it showed.** After `--only`, a random step's result stayed although its check had rejected those bytes, or had passed on
others. A check that passed before a rollback counted for the new bytes. `collect` of another directory's job approved a failed check.

**Cause.** A check's line had the manifest's latest revision and no digest of what it read. The scheduler listed every finished
check, also one with a stale ancestor. A first digest had revision 0, which outdates nothing.

**Fix.** The scheduler lists a check only while it is current, together with its ancestors' digests, and journals those when the job
ends. The collector writes them before the check, and only while it has the job's claim. Every new digest gets its own revision.
The lines have new names, so that those of an earlier release can be [told apart](bug-upgrade-forgets-checks.md).

A digest that only a check descends from is marked. Otherwise a random step whose check had passed would have to reproduce its
outputs, and the first resume would fail for no result's sake.

**Test.** `tests/integration/test_resume_lineage.py`, with a seeded test of checks, logs, `--only` and holds.

**Cost.** 8 bytes per task in the journal and in memory for an ended job with checks, until its graph is released. Each poll of the
checks walks their ancestors.
