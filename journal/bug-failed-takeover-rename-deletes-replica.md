# A failed rename in a takeover deleted the replica

**Found by** a tester, which is a model (`takeover_on_full_disk_deletes_never_output`).

**Symptom.** A held job was resumed while another program had filled its holders' file systems. After 60 s, both deleted their intact copies of a
`rerun = "never"` output.

**Cause.** A takeover renames each replica into the new job's directory. The worker gave up after 60 s of ENOSPC, and at once on any other error, and treated
the replica as corrupt. It did the same if the sync after the rename failed. The timeout existed because a rename keeps the old job's directory on the disk.

**Fix.** The state machine repeats a rename each second while the file exists and the scheduler keeps the replica, so the job's end releases the directory.
Meanwhile the worker stays `connecting`, which the scheduler already treats as a cleanup that is stuck. After a failed sync, the replica is quarantined like an
unreadable one, and counts again once it verifies. Serving the file from its old path was rejected, because the later rename would race with its readers.

**Tests.** `test_takeover_outlasts_failing_renames` and `test_takeover_outlasts_failing_syncs` in `tests/integration/test_hold_on_failure.py`, and
`RenameTest.IsRepeatedForAsLongAsTheReplicaIsKept`.

**Cost.** A worker whose file system stays full runs no task until there is space for one directory, or the job ends. Consumers still wait only one absence timeout.
