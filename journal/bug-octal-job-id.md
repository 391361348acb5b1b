# `cancel 010` cancelled job 8

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A zero-padded id, as from `seq -w`, named another job, whose uncollected results were deleted.

**Cause.** CLI11 parses integers with base 0.

**Fix.** Every integer on the command line is decimal.

**Test.** `test_command_failures.py::test_numbers_are_decimal`.

**Cost.** Hexadecimal numbers, which were undocumented, are refused.
