# A resume overwrote a result that a cell named as an input

Found by a tester, which is a model, by reading; the regression test then showed it. A user's file in the place of a result was replaced
although the sheet named it. So was a result that a changed sheet gave to its own task as the input.

**Cause.** Only unrecorded result paths were compared with cells, because a cell may merely say where a result goes.

**Fix.** `client/named_results.cc` refuses to replace such a result if it was modified, or if its fingerprint changes and no earlier
submit has named the path. A cell that has named the result from the start does not prevent its replacement.

**Test.** `tests/integration/test_resume_named_paths.py`.

**Cost.** Such results are read once more. Release 0.4.0 did not record a cell that named a future result, so the first resume after it is
refused if that task has changed too, until the result is deleted.

**Second attempt.** Another tester, also a model, found these faults in that fix.

| Fault | Fix |
|---|---|
| A directory in a result has no state, so it counted as absent and was overwritten | The file system decides which paths are absent |
| So did a named directory whose only files are at result paths without a record | Such a file is protected, unless the directory is or contains the results directory |
| `--only` of another array recorded the cell, which then was no longer new | That resume is refused too |
| A path in `env` that named a future result had no record, so it counted as new | It gets one |

**Third attempt.** A third tester (a model) found these. `tests/integration/test_resume_command_results.py` covers them.

| Fault | Fix |
|---|---|
| A result that a command names had no record. It was overwritten, and its replacement did not outdate its reader | It gets a record like a cell's path |
| A modified result was overwritten if `env` or the command named only its directory | It is protected in every named directory that is or lies in the results directory, also in the literal part of `/results/$sample/x` |
| Another job's record made the path look like a destination | If the producer itself names the path, its first record must precede the result |
| After `submit` and `collect`, a destination in `env` had no record, so every edit was refused | Absent paths of `env` get records |

An intact result is not protected by its directory, because a directory in `env` is mostly a destination, and each edit would be refused.
A job that names a directory of results now reads those that it replaces, and a damaged one there must be deleted before the resume.

**Open.** `upgrade_refuses_edit_of_named_result`. Release 0.4.0 recorded no destination, and a fingerprint does not tell which part of a
task has changed. So the manifest is the same whether the cell was there from the start or now gives the task its only input. Letting
`--ignore-env` lift the refusal was rejected by reasoning: that option is remembered and stays in scripts, so it would permit the loss later.

**A descendant's command.** A tester (a model) showed the same refusal after an upgrade for a report whose command has always named the result.
A descendant gets the new result anyway, so its command no longer protects an intact one. `tests/integration/test_resume_destinations.py` has both sides.

**Open.** `resume_replaces_result_in_named_directory` shows the loss that the third attempt leaves: an unmodified result is the only input
of its changed task, which names its directory, and the resume replaces it. Protecting it would refuse each edit of a job whose `env` names a destination.

**Open.** `resume_keeps_reader_of_replaced_result`, found by a tester (a model). A resume compares named paths before it runs anything. So if it
replaces a result, it keeps that of a step which reads it by its path, and exits with 0. `inputs` avoids that. No fix was tried.
