# Results that 0.3.0 made from a dropped or skipped file stay current

Found by a review by a model.

**How it showed.** After the upgrade, `--resume` keeps a result that lacks an undeclared chunk, or a file whose directory
started with a dot.

**Cause.** 0.3.0 reported success for those tasks.

**Fix.** None. The manifest of such a run equals that of a right one: neither the dropped file nor what a `*` matched was
recorded. Two runs of 0.3.0 with one job file, whose `split` wrote a third chunk only in the second, left directories that differ
only in their random ids. So any rule either keeps the wrong result or replaces the right one. Outdating every result of 0.3.0 below an output pattern or a gathered relative path would recompute right
campaigns and replace results of `rerun = "never"`. The changelog says which results to delete.

**Test.** `tests/known_bugs/documented/upgrade_keeps_result_with_dropped_chunk.py`, as an expected failure. It resumes a stored
results directory of 0.3.0.

**Cost.** The bug remains.
