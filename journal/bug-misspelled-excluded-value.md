# `status!=faild` only warned

**Found by.** A model that reviewed the code.

**Symptom.** The failed samples were processed, with exit code 0.

**Cause.** A negated condition may exclude no row on purpose.

**Fix.** It is an error if the column has a word with the same first letter within the edit distance of a suggestion.
`male` and `female`, and numbered values, are exempt.

**Test.** `TaskInputsTest.MisspelledExcludedValueIsRefused`.

**Cost.** A distant misspelling cannot be told from an absent value, and still warns.
