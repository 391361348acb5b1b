# A takeover dated a file after its index

Found by a tester, which is a model.

**How it showed.** After a `touch` of an input, a consumer got an index that was 1 s older than its adopted BAM file.

**Cause.** Adopted outputs were shifted past the input with their spread, while the client dated the kept index one step
per output after it.

**Fix.** The time limit of the task applies to an adopted commit, as to any other.

**Test.** `tests/integration/test_output_times.py`.

**Cost.** None.
