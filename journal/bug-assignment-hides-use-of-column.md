# Text that looked like an assignment hid the use of a column

**Found by** a tester (a model). After a comment with the word `read`, after `awk -v NAME=...` or after `NAME=VALUE COMMAND`,
`${NAME:-DEFAULT}` took the default instead of the sheet's value.

**Cause.** The first assignment anywhere in the text ended the search for uses, and `read` counted at any position of a line.

**Fix.** `ShellScopes` follows quotes, comments, subshells and here-documents, and an assignment lasts only for its scope or command.
`read` and `for` must be the first word. Branches, functions and pipelines have [their own rule](bug-conditional-assignment-hides-column.md).

**Cost.** A few more jobs are refused for a column that they really expand.

**Test.** `VariableUseTest`.

**What failed.** The first version refused scripts that assign the name themselves, as a tester (a model) found: after a quoted `IFS`,
`time`, `builtin` or `function NAME`, around a `case` in a subshell, in concatenated quotes, after a here-document whose delimiter has
a `-`, and in awk's `for (`. These are now recognized. Test: `RecognizesAssignmentInCompoundCommands`.
