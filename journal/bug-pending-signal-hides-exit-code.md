# Under load, the error of a killed writer was ignored

**Found by** a model that repeated the tests: `test_errors_beside_kill_or_grep_still_fail_the_task` failed in 2 of 17 runs. A writer
of an output handled the command's `kill` and exited with code 1 later, and the output was saved.

**Cause.** A process with a pending SIGTERM at the command's exit counted as already ended, even if it had a handler. So the
outcome depended on whether it had got a CPU yet.

**Fix.** Only a pending signal without a handler counts.

**Test.** `test_error_of_a_killed_writer_counts_if_its_signal_is_pending_at_the_exit` blocks the signal, so it fails every time without the fix.

**Cost.** Such a task now fails on a loaded worker too, as it does on an idle one.
