# `HANDOFF_INPUTS` had encoded or hashed values for `[files]`

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** The sample `HD701_5%` was listed as `HD701_5%25`, and a long path as its checksum.

**Cause.** A file stored only the form that is a part of its path.

**Fix.** It also stores the cell, as a further unnamed value. Stored graphs without it keep their labels, so the
encoding needs no new version.

**Test.** `TaskInputsTest.LabelsOfFilesAreTheirCells`.

**Cost.** 4 bytes per axis of each file. A resume cannot detect a result that was made from the old labels.
