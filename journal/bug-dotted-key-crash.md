# A dotted key with an escaped quote crashed `validate`

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `"\"".a.a.a... = 1` gave SIGSEGV.

**Cause.** The check of a key's depth ignored escapes, and took the rest of the line for a string.

**Fix.** It skips the character after a backslash.

**Test.** `TaskInputsTest.EscapedQuoteDoesNotHideDepthOfKey`.

**Cost.** None.
