# A killed helper, or `grep` without a match, failed its task

Testers, which are models, found that [the stricter rule for exit codes](bug-exit-codes-filtered.md) failed two idioms that 0.4.0 accepted:
a server that exits with 1 after `kill $!`, and at random `2> >(grep ... >&2)`.

**Cause.** Every error of a process that outlived the command counted.

**No exact rule exists.** A helper that has taken its signal looks like `(sleep 1; false; echo b >> out/x) &`, and a subshell whose
`grep` has just ended looks like any other.

| Option | Outcome |
|---|---|
| Ignore errors while the outputs look finished, as 0.4.0 did | It saves the truncated output of that subshell |
| Exempt every process that handles SIGTERM | So does any JVM, and any shell with an `EXIT` trap |
| Shadow `kill` with a function | It changes the script, which was [built and removed](background-processes.md) |
| **Require evidence from both the command and the process** | Chosen for `grep`; undone for `kill`, see below |

All outputs must exist, and the process must have none open. Code 1 is ignored if the command names `grep`, and the process reads a pipe and runs no other program. In the first
250 ms the `grep` may be gone already, and is not required: such a process could as well have ended unseen, before the command.

**Test.** `tests/integration/test_harmless_exit_codes.py`, with both sides.

**Cost.** A writer that meets these conditions, and fails before it appends to an existing output, goes unnoticed. A `grep` in a
script file or a pipeline, and `>(grep ... > out/x)`, still need `|| true`.

## The rule for `kill` was undone

It ignored the exit code of a process that handles SIGTERM, if the command named `kill`. Another tester, also a model, had partial outputs
saved with `timeout --kill-after=5 1h tool &`, with `kill $monitor` beside a JVM, and with the word in a comment or a wrapper.

A stricter match of the word leaves the second case. A time limit after the command's exit makes both results depend on the machine's
load. The worker cannot see which process has received a signal, and a wrong result is worse than a needless failure, so the rule is gone.

**Open.** The killed helper fails its task again, with a message that names the remedy, `wait $! || true`. The script is
`killed_helper_fails_task`.

## Still open: a filter that has not started yet

A tester, which is a model, saw `cmd > out/x 2> >(grep -v WARN >&2)` without a match fail some very short commands under load. The subshell
inherits `out/x` as its stdout until it applies `>&2`, so an inspection before that takes it for a writer. At that time it looks the same as
`> out/x 2> >(sort; exit 1)`, whose error must count, and it may end before the next inspection. Ignoring the descriptor would trade this
failure for a truncated output. A fix by the name of the ended program [was undone](bug-reaper-rules-differ.md#two-exemptions-were-undone).
`late_grep_filter_fails_task` and `stderr_filter_after_output_fails_task` show it.
