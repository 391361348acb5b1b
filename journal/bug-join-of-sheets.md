# The join depended on the order of `tables`, and empty keys matched

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a partial sheet, a sample got two rows, and `qc!=fail` selected a failed one. Samples without a
barcode got the file of a row without one.

**Cause.** A row that lacked a shared column matched nothing, and an empty cell was a key like any other.

**Fix.** Two rows are partners if they agree on the shared columns that both have, and one of those cells is filled.

**Test.** `TaskInputsTest.JoinDoesNotDependOnOrderOfSheets` and `TaskInputsTest.EmptyKeysDoNotMatchEachOther`.

**Cost.** Rows with an empty key need `partial = true` on the other sheet.

**A second tester, also a model,** showed that this rule alone gave a sample without a kit every kit of its site. A row
now takes a column that it lacks only from a partner whose key includes the one under which that column is missing
(`SampleThatPartialSheetLacksGetsNoValueOfOtherSamples`).
