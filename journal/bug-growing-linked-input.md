# Appending to a linked input passed the disk limit

Found by a tester, which is a model: 600 MiB under a limit of 100 MiB.

**Cause.** The meter skipped a linked input while it had another link, and a file of an unpacked directory keeps one in the cache.

**Fix.** The bytes beyond its size at the link count for the attempt, whether or not a lease has reported the write.

**Test.** `tests/integration/test_linked_inputs.py`. It costs nothing.
