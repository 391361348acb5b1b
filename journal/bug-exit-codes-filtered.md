# Exit codes were filtered by guesses

Testers, which are models, found each case. The tests are in `tests/integration/test_exit_codes.py`.

| Case | Cause | Fix |
|---|---|---|
| A failed command in a container succeeded, with `TMOUT` or after `kill $PPID` | The waiting shell read no exit code, and Bash takes an empty value for 0 | A missing code is a failure, and that `read` has no timeout |
| `TMOUT` cut a task's `while read` loop short | The worker passed it on | It does not |
| With `SHELLOPTS` exported, a late writer failed its task | The waiting shell inherited `-e` | It clears `-e` and `-u` for itself |
| `echo a > out/o; (sleep 1; false; echo b >> out/o) &` succeeded, as did code 1 in the first 250 ms | An error counted only while an output looked unfinished | Every error or crash of a process that outlives the command fails a task with outputs |
| A writer that died of SIGTERM was ignored | Only the signals of a crash counted | Any signal counts while an output is unfinished, unless it was pending at the command's exit |

**Cost:** `>(grep ...)` without a match can now fail its task, and needs `|| true`.

**Why some inspection stays.** `server & ...; kill $!` is the documented way to end a daemon. One with a handler exits with code 143
at any later time, and nothing tells that from a signal from outside. So these deaths still count only beside an unfinished output.

**A race in the first version.** The test failed once under TSan: the writer died during an inspection, which found its output closed
before its exit status arrived. An output now counts as finished only after two inspections in a row, so a daemon's death by a signal
can fail its task for one more second after the last write.

**What cannot be fixed.** In `fail > out/x & wait`, Bash is the parent and reaps the process. Linux gives its exit code to no other
unprivileged process, except to a tracer or, on recent kernels, to the holder of a pidfd, which would have to be opened before each
short-lived process ends. Even with the code, the worker could not tell this line from `fail > out/x & wait || true`; see
[background-processes](background-processes.md).

A second look found no way either. The two lines make the same system calls, since `|| true` changes nothing after a `wait` that returns 0,
so even a tracer sees no difference. `grep x > out/x & wait` is correct with the same exit code, and POSIX defines a plain `wait` as
discarding it. Failing all of them [was tried](background-processes.md) and broke working jobs. `reaped_writer_fails_unnoticed` stays.
Containers have [their own entry](bug-container-hides-writers.md).
