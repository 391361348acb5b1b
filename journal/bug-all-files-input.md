# `files/*` was sorted by name, and could match nothing

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `HANDOFF_INPUTS` listed chr10 before chr2. A sample whose file cells were all empty ran without inputs.

**Cause.** The entries passed through a sorted map, and an empty cell counted as a match.

**Fix.** The declared order is kept, and a required `files/*` must give each task a file.

**Test.** `TaskInputsTest.AllFilesAreInDeclaredOrderAndMustNotBeNone`. `JsonLinesJobTest.WildcardSelectsAllFiles`
asserted the sorted order, and now asserts the declared one.

**Cost.** The order of inputs is part of a fingerprint, so a resume recomputes the readers of `files/*` once if the
entries are not declared in the order of their names.
