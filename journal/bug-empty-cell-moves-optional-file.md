# One empty cell moved an optional file of every task

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** All samples got `in/files/exome.bed/regions.bed` in place of `in/files/regions.bed`, and ran without it.

**Cause.** The empty cell counted as a second value of the column.

**Fix.** A row without a file does not count.

**Test.** `TaskInputsTest.EmptyCellDoesNotMoveOptionalFile`.

**Cost.** The path of such inputs changes, and a resume recomputes their readers.
