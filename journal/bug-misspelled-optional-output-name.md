# A misspelled cell in an optional input's name was ignored

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** With `split/{control}.fq` and the cell `n2` for N2, the tumor ran without its control.

**Cause.** An unknown name was an error only if no task found any name.

**Fix.** The rule of bindings applies: a filled cell must be a value of one of the producer's axes or output
placeholders, unless the lookup is a reverse one.

**Test.** `TaskInputsTest.CellInOptionalOutputNameMustNameAnOutput`.

**Cost.** None. If the producer spells all of its outputs out, a misspelled cell cannot be told from an absent file.

**Tried first.** Refusing those too. A second tester, also a model, showed that this refused `panel/{status}.pon` beside the
only output `tumor.pon`.
