# A command read a column that its task did not get

- **Found by:** A tester (a model): `inline_program_reads_ambiguous_column`, and a lead about columns named `USER` or `LANG`.
- **Symptom:** A sample's rows disagreed on `sex`, and the command read it as `ENVIRON["sex"]`. The variable was unset, and the job
  exited with 0. With a column `USER`, `$USER` had the worker's value.
- **Cause:** `find_variable_use` counted only expansions with `$`. A reserved name was skipped without a check of its use.
- **Fix:** A literal name in an environment lookup of awk, Perl, Python, R, Ruby, Julia, jq or the shell, or in `$(( ))`, is a use.
  It counts as one with a default, so a partial sheet may still lack the value. A reserved name that a column has is refused in a command,
  unless the command also uses the column's lowercase variable.
- **Rejected:** Counting every quoted occurrence refuses `table["lane"]` in an ordinary gather over lanes. Setting the variable to a marker
  gives the same wrong result as an unset one. So a computed name stays unchecked, like a script file, unless `columns` lists it.
  Allowing the lookup of a column that `columns` omits would hide a column that was forgotten there, and 0.6.0 already refused `${sex:-x}` for it.
- **Tests:** `VariableUseTest.LookupWithoutDollarSignIsUse`, `TaskInputsTest.RefusesLookupOfColumnThatColumnsOmits`,
  `TaskInputsTest.RefusesReservedVariableThatMayMeanColumn`.
- **Cost:** None measured. No fingerprint changes.
- **Later:** A name in backticks, as in JavaScript's ``env[`lane`]``, was missed too, and now counts like a quoted one.
- **Still open:** `tests/known_bugs/documented/computed_variable_name_hides_ambiguous_column.py` shows the computed name. Taking each computed lookup for a
  use of all columns would refuse a gather over lanes that only loops over other variables.
