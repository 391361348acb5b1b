# A resume overwrote a result that a cell named as an input

Found by a tester, which is a model, by reading; the regression test then showed it. A user's file in the place of a result was replaced
although the sheet named it. So was a result that a changed sheet gave to its own task as the input.

**Cause.** Only unrecorded result paths were compared with cells, because a cell may merely say where a result goes.

**Fix.** `client/named_results.cc` refuses to replace such a result if it was modified, or if its fingerprint changes and no earlier
submit has named the path. A cell that has named the result from the start does not prevent its replacement.

**Test.** `tests/integration/test_resume_named_paths.py`.

**Cost.** Such results are read once more. Release 0.4.0 did not record a cell that named a future result, so the first resume after it is
refused if that task has changed too, until the result is deleted.
The same holds for a path in `env` after `submit` and `collect`.

**Second attempt.** Another tester, also a model, found these faults in that fix.

| Fault | Fix |
|---|---|
| A directory in a result has no state, so it counted as absent and was overwritten | The file system decides which paths are absent |
| So did a named directory whose only files are at result paths without a record | Such a file is protected, unless the directory is or contains the results directory |
| `--only` of another array recorded the cell, which then was no longer new | That resume is refused too |
| A path in `env` that named a future result had no record, so it counted as new | It gets one |
