# `status!=faild` only warned

**Found by.** A model that reviewed the code.

**Symptom.** The failed samples were processed, with exit code 0.

**Cause.** A negated condition may exclude no row on purpose.

**Fix.** It is an error if the column has a word with the same first letter within the edit distance of a suggestion.
`male` and `female`, and numbered values, are exempt.

A word that shares a stem of four letters with a value is an error too, in any letter case: `fail` or `failure` beside
`failed` or `QC_FAIL`.

**Test.** `TaskInputsTest.MisspelledExcludedValueIsRefused` and `VariantOfExcludedValueIsRefused`.

**What no rule can fix.** Take a column with `pass` and `low`, and `status!=fail`. One user's column has three levels and this batch
has no failure; another calls the `low` samples failed. Their job files and sheets are equal byte for byte, and the right outcomes differ.
A refusal would break the first user's documented job on every clean batch, and the job language has no other way to exclude a value.
So the condition is applied as written, with a warning. `excluded_value_is_absent` in `tests/known_bugs` shows it.

**What failed.** The rule of the stem refused `tissue!=test` beside `testis` and `type!=normal` beside `adjacent_normal`, as a tester (a model)
found. Now both endings must be inflections, and the value may have no other part than `QC`. `fail` beside `fail_depth` only warns again.
