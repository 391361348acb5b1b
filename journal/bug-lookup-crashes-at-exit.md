# A DNS lookup that failed during the exit crashed the process

**Found by** a model that ran one test of `net_test` alone under ASan. No release has the bug.

**Cause.** A lookup's thread outlives its `io_context`. It formatted the error with Asio's error category, a static object that the exit
had already destroyed.

**Fix.** The thread formats the error only while its `io_context` exists.

**Test.** `net_lookup_at_exit`. Under ASan, it failed in 10 of 12 runs before the fix, and in none of 12 after it.

**Cost.** None.
