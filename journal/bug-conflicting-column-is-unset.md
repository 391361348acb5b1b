# A column with several values was silently unset

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `${control:+--normal "$control"}` called a tumor alone when one lane's cell was empty. A list command was
not checked at all.

**Cause.** Any other occurrence of the word, and any `${NAME...}` form, turned the check off. It saw only a string
command.

**Fix.** Any expansion in the command or wrapper is a use, unless an assignment precedes it (`variable_use.cc`). A
default allows for no value, but never for several. A column named `UID` no longer replaces Bash's variable.

**Test.** `TaskInputsTest.AnyExpansionOfColumnWithSeveralValuesIsRefused`,
`TaskInputsTest.DefaultAllowsForRowThatPartialSheetLacks` and `TaskInputsTest.ColumnDoesNotReplaceUserId`.

**Cost.** `$NAME` in another language's text can be refused wrongly; `env.NAME = ""` overrides the column. A script file
that reads the variable is still not seen.

**A second tester, also a model,** found assignments that counted as uses: `for (( lane = 1`, a loop inside `sh -c
'...'`, and `lane=1 bam=$lane.bam`. They are recognized now.
