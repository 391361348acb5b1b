# A misspelled cell in an optional input's name was ignored

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** With `split/{control}.fq` and the cell `n2` for N2, the tumor ran without its control.

**Cause.** An unknown name was an error only if no task found any name.

**Fix.** The rule of bindings applies: a filled cell must be a value of one of the producer's axes or output
placeholders, unless the lookup is a reverse one.

**Test.** `TaskInputsTest.CellInOptionalOutputNameMustNameAnOutput`.

**Cost.** A job whose optional input names a fixed output that does not exist for some cells is now refused.
