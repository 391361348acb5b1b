# Two summary rows became samples

**Found by** a tester (a model). A sheet that ended with `Total` and `Mean` got a task for each, and the sum was wrong.

**Cause.** Only a last row with the sheet's only summary label was refused.

**Fix.** Every row of the trailing run of labelled numeric rows is checked. Labels such as `SD` or `N` extend the run, but may be
samples by themselves. A label that several rows have is still a value.

**Cost.** A last sample named `median` has to move up.

**Test.** `tests/unit/job/sample_sheet_test.cc`.
