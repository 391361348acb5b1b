# Two summary rows became samples

**Found by** a tester (a model). A sheet that ended with `Total` and `Mean` got a task for each, and the sum was wrong.

**Cause.** Only a last row with the sheet's only summary label was refused.

**Fix.** Every row of the trailing run of labelled numeric rows is checked. Labels such as `SD` or `N` extend the run, but may be
samples by themselves. A label that several rows have is still a value.

**Cost.** A last sample named `median` has to move up.

**Test.** `tests/unit/job/sample_sheet_test.cc`.

**What failed.** The first version also refused a parameter sheet of `mean`, `median` and `max`, in every order, as a tester (a model)
found. If all rows are labels, only a last row with the only summary label is refused. Test: `AcceptsSheetWhoseRowsAreAllStatistics`.

**An unknown statistic.** A reviewer (a model) found that `Total` became a sample if `CV` followed it. No list of labels is complete,
so a labelled row is now refused wherever it stands if one of its numbers is the sum or the mean of two or more rows above. A sample
named `total` that matches by chance has to move to the top. A `Total` that is not the sum, is full and precedes an unknown label
is still a sample: it equals a sheet of the libraries `polyA`, `total` and `small`. Test: `RefusesSummaryWhicheverRowsFollow`.

**Units and missing values.** A tester (a model) found that `Total,NA,3` and `Total,3 Gb` became samples. Both now count as numbers.
Test: `RefusesSummaryWithUnitsAndMissingValues`.

**Two more parameter sheets.** A tester (a model) found that those rules refused `mean,NA` after `knn,5`, and `sum,128` after two rows with 64.
A last row with a unit or a missing value now needs a number that differs from the first row's, and a sum of equal numbers counts only
for a label with `total`. So `Total,NA,1` below a single sample with 1 is a sample again. Test: `AcceptsMethodsThatAreNamedLikeSummaries`.

**Without numbers.** A tester (a model) found that `Total,NA,NA` and `Total,#DIV/0!,#N/A` as last rows became samples, as in 0.4.0. The
exemption for a method without parameters no longer applies to `Total`, and a spreadsheet's errors count as missing values. Test:
`SampleSheetTest.AcceptsMethodsThatAreNamedLikeSummaries`. Another tester (a model) found that such a `Mean,NA` hid a `Total` row
above it, which is now tested too. A last row `Mean,NA,NA` alone still passes for a method.

**Later rule.** Comparing only the first filled cell with a list missed `3,Total,300` and `Sub-total,300`. A row is now refused if a summary word occurs in
that cell or in any column that names tasks, whatever the punctuation. Other columns are not checked, because `mean` and `total` are ordinary values
of columns such as `method`.
