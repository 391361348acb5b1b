# The sheet reader took the best-scoring header and separator

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** With exit code 0: a comment or `Sample:,blood` became the header; decimal commas or a lone `Sample;;` made
the comma the separator; rows that `sort` had put above the header vanished; an appended header with one other name
swapped tumor and normal.

**Cause.** A score chose the layout, and ties went to the first row and the comma. The columns that join sheets did not
count as names.

**Fix.** Each layout whose header has a known column is read in full, and the sheet is accepted only if the valid ones
agree. The score only selects the error message. Sheets are read in an order that makes their join keys known. A command
that uses a column of a sheet that nothing joins is refused.

**Test.** `SheetReadingTest.ReadsTheOnlyValidHeader`, `SheetReadingTest.FindsHeaderOfJoinedSheetByItsKey` and
`SheetReadingTest.NamesTheLineThatPreventsOneReading`. 65 other ways to save one sheet gave the same outcomes before and
after.

**Cost.** A padded title of one word directly above the header is refused, because it has the shape of a sample with
empty cells. The rows are held twice while a sheet is read.

**Tried first.** Refusing every sheet of which the job names no column. That broke jobs with a harmless unused sheet.

**A second tester, also a model,** showed three flaws of the first version. It took any extra physical line for an empty
row below a title, and any row with a space and an empty cell for a title; both dropped sorted rows again. A number made
an appended header data. It also refused ordinary sheets: a comment that names one column competed with the header, and
`first,treatment,control` counted as a header. A reading now loses to one with more of its known columns. All are cases
of the same tests.
