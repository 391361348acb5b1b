# `*` skipped an output whose name starts with a gathered dot value

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** With `{fraction}.txt` and the value `.5`, a report lacked that file.

**Cause.** Only the values of the producer's `for` were checked.

**Fix.** The values that an output's name was expanded with are checked too.

**Test.** `TaskInputsTest.GatheredOutputNameIsNotHiddenFromGlob`.

**Cost.** Such jobs are refused unless the command names `HANDOFF_INPUTS`.
