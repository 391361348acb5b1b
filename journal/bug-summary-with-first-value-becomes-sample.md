# A summary row with the first row's value became a sample

**Found by** a tester (a model). A last row `Median,30x` became a sample if the first row had `30x`. So it did in 0.4.0.

**Cause.** The exemption for methods without parameters, such as `mean,NA,1`, accepted any row with a unit or a missing value whose
numbers equal those of the first row.

**Fix.** Such a row must have no number, or a missing value where another row has a number. A summary fills those columns.

**Test.** `SampleSheetTest.AcceptsMethodsThatAreNamedLikeSummaries`.

**Cost.** A last row `mean,30x` of a sheet of methods is refused until it is moved up.

**What failed.** The rule first looked for that number only in the first row. A tester (a model) found that it refused `mean,NA,1` after
`zero,NA,1` and `knn,5,1`.
