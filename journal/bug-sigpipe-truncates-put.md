# SIGPIPE in a background job truncated a put or a log, or skipped a sample

**Found by** a tester, which is a model, on 0.6.0.

**How it showed.** `... | tee >(head) | handoff put x - &` delivered 15,000 of 1,000,000 lines. A background gate that died of SIGPIPE counted as a rejection. Both exited with 0.

**Cause.** The exemption for SIGPIPE looked only at the files of `out/`.

**Fix.** At the command's exit, the reaper notes whether any remaining process has a stdout other than a pipe within the task. Every pipeline ends in such a process, except for
a `<(...)`. If there is one, SIGPIPE fails an attempt that has a put, kept logs or an absent optional output.
The producer of a `<(...)` is exempt even then. It is recognized by two facts: no remaining process has its stdout as stdin, and it does not ignore SIGINT, as those started with `&` do. Only the latter is known of a zombie.
A subshell that has just been forked gets up to 1 s to redirect its stdout.

| Option | Outcome |
|---|---|
| No exemption for such attempts | The documented `head <(zcat ...)` would fail in some runs of a gate or with `keep_logs` |
| No exemption beside any background job | Built first. A tester showed that 44 and 49 of 100 tasks with `exec 2> >(tee log >&2)`, `head <(seq ...)` and `keep_logs` failed |
| Treat the logs like `out/` | Every process has stderr open, and a gate has nothing open |

**Not fixed.** A job that has ended by the command's exit has no descriptors to inspect. Bash may also have collected it.

**Tests.** The three tests after `TRUNCATED_STREAM` in `tests/integration/test_background_exits.py`.

**Cost.** Such a task whose `&` job dies of a harmless SIGPIPE now needs `|| true` in that job.
