# A rollback dated a file after its index

Found by a tester, which is a model.

**How it showed.** The rerun of a file wrote other bytes and that of its index the same ones, so the index kept its earlier
time.

**Cause.** Only changed outputs got new times.

**Fix.** Every output keeps the time of its first commit, as with `rerun = "equivalent"`. New times for unchanged outputs
were rejected: their finished descendants and delivered results would need new times too, and those may have no replica
left to deliver.

**Test.** `tests/integration/test_output_times.py`.

**Cost.** A result that a rollback replaces keeps its time. A copy that `rsync` made while the job ran misses the change if
the size is equal too.
