# A double quote in ignored text refused a sheet

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `# Only the "good" samples`, a BED file's attributes and `4" plate` in an Illumina header gave errors with
false causes.

**Cause.** libcsv was strict in every cell, and the search for sections counted all quotes.

**Fix.** A quote is special only at the start of a cell, and a comment never spans lines.

**Test.** `SheetReadingTest.ReadsTheOnlyValidHeader` and `SheetReadingTest.KeepsValuesThatResembleSyntax`.

**Cost.** None.
