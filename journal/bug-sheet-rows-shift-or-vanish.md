# Rows of a sheet were shifted, swallowed or dropped

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** An unquoted comma shifted a row whose last cell was empty. Two ditto marks gave a sample the next one's
reads. `#1,` was dropped as a comment, and so were list values such as `Treatment` below `columns = ["treatment"]`, or
`track A`.

**Cause.** Any number of empty cells beyond the header was allowed, nothing checked a cell that spans lines, and the
tests for comments and headers were wider than those forms.

**Fix.** A row has the cells of its header, with or without the header's padding. A quoted cell may not span lines that
could each be a row. A padded comment needs `# `. A list refuses a later row that equals its column's name, and only
BED's own `track` and `browser` lines are dropped.

**Test.** `SheetReadingTest.NamesTheLineThatPreventsOneReading` and
`SheetReadingTest.TableWithoutHeaderKeepsEveryValue`.

**Cost.** A sheet whose data rows end with a separator that its header lacks is refused.
