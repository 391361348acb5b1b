# Jobs that the kernel cannot execute were accepted

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** Each task of a job with a 200 KB cell or 10 MB of arguments failed with "Argument list too long".

**Cause.** The limit on strings ignored cells and `NAME=`, and the limit on a task was 64 MiB.

**Fix.** The compiler checks each argument and variable, and their sum against 2,000,000 bytes. Stored graphs are not
checked, so they still open.

**Test.** `TaskInputsTest.CommandThatTheKernelWouldRefuseIsRefused`.

**Cost.** Commands of 2 to 6 MB, which ran on workers with a raised stack limit, are refused.
