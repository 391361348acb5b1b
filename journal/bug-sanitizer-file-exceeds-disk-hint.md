# A sanitizer's temporary file exceeded a task's disk hint

**Found by** a run of CI, in which `test_random_faults_break_no_promise[resume]` reported a duplicate attempt under TSan. The worker had
killed a task with a `disk` hint of 291,648 bytes: "the attempt needs 1036598 bytes".

**The first guess was wrong:** that the worker charges inputs to the hint or counts them twice. The seed gives the task, `g2-summary`
of job `s4j1`. No sum of its nine inputs and its output comes near that figure.

**Cause.** The task calls `handoff put`. At its start, TSan's runtime writes 524,288 bytes to `$TMPDIR/tsan.rodata.PID`, which it has
already unlinked; strace shows it. `TMPDIR` is in the sandbox, and the worker counts open deleted files, if it samples them in that moment.
With the directory input (about 337,400 bytes), the output and its first put (87,363 each), that is within 200 bytes of the reported
figure. A scan of the directory cannot see the file. So the worker was right, and the test's hint was no upper bound under TSan.

**Fix.** `logged_task.py` gives `handoff put` a `TMPDIR` outside the sandbox. No limit, seed or check has changed.

**Test.** `test_put_stays_within_the_hint_of_the_workload` in `tests/faults/test_disk_hints.py` failed in 3 of 3 runs under TSan without
the fix, with "more than 512.2 KiB".

The search also found [a real kill within a hint](bug-input-copy-takes-space-of-hint.md).
