# `map[role={parent}]` read every family

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A task over family and parent got the mothers of all families, although `map[role=mother]` gave its own.

**Cause.** Any placeholder made the brackets ignore the task's axes, also one from `[axes]`, which says nothing about
the task's rows.

**Fix.** Only a placeholder from the same sheet does. The others are refused as ambiguous, with both spellings.

**Test.** `TaskInputsTest.PlaceholderFromAnotherTableDoesNotIgnoreTheTasksAxes`.

**Cost.** Such jobs must add `COLUMN=*` or `COLUMN={COLUMN}`.
