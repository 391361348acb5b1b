# `run --local` hung without its launcher, and an early signal left its directory

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After SIGKILL to the launcher, the command retried for ever. A signal in the first 4 ms left the temporary
directory.

**Cause.** Only the launcher reported failures, and the parent created the directory before the launcher existed.

**Fix.** A thread watches the launcher's socket. The launcher creates the directory that it removes.

**Test.** `test_command_failures.py::test_local_run_fails_when_its_launcher_is_killed` and
`test_signal_at_the_start_of_local_run_leaves_no_directory`.

**Cost.** One thread.
