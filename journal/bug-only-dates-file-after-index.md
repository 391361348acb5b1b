# A resume left an index older than its file

Found by a tester, which is a model, and by a review.

**How it showed.** With `--only align`, and after a `chmod` on a file system without birth times.

**Cause.** Results outside the selection had no part in the plan of the times. Without a birth time, the change time stood
for the delivery.

**Fix.** After `--only`, the times of the whole job are planned again, without reading any result. Limiting the time of the
new file beforehand was rejected: if its bytes differ, the outdated index would look current. Without a birth time, a
result that is older than its input is always dated after it.

**Test.** `tests/integration/test_output_times.py`.

**Cost.** Without birth times, a resume changes a time that a task has set in the past. After `submit --only`, only the
next resume dates the index of a recomputed file.
