# Shared directories made other tasks fail

Both were found by testers, which are models, on 0.6.0.

## A large directory took all inotify watches

Beside a task that read 45,000 files, every task with `keep_logs` failed, and a put reported a change that was none.

**Cause.** Each linked file beyond the leases took a watch until none was left.

**Fix.** Each of the worker's two `ChangeWatcher`s takes at most a quarter of the limit. Further files get a lease, or are compared by size and time behind an overlay. Only those beyond
the leases too are copied. The first version copied them all, and a tester showed that a directory of 40% of the disk then failed its second reader.
Several workers of one user can still use up the limit together.

**Test.** `test_large_directory_leaves_watches_for_kept_logs` and `test_directory_beyond_the_limit_of_watches_needs_no_second_copy` in `tests/integration/test_input_copies.py`.

## A deleted file of an unpacked directory

After a scratch cleaner had deleted one, every later reader failed to start.

**Cause.** The failed open did not mark the copy as damaged.

**Fix.** It does, and the directory is unpacked again.

**Test.** `InputCacheTest.CopyWithDeletedFileIsReplaced`.
