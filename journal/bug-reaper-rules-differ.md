# A wrapper changed which errors of background processes count

Found by testers, which are models, and by a model's review.

| Showed as | Cause | Fix |
|---|---|---|
| In a container or under a wrapper with a pipe, a writer that SIGTERM ended within 2 s of the command was saved | The reaper looked only for a pending SIGKILL, so every other signal needed a long grace | It looks for the same pending signals as the worker, and allows a handler the same 250 ms |
| `2> >(grep ...)` without a match failed a very short command, or one with a background writer under such a wrapper | Samples of a live process had to show that it was a `grep` and no writer | The zombie has the name of its last program. Code 1 of `grep` itself is never an error, whatever it had open |
| `>(grep a > f; tool f >> out/x)` was saved although `tool` failed with code 1, and in a container so was any filter that failed within 1 s | The same samples, from the other side | The zombie of another program counts, and in a container so does a subshell that was seen to run one |

Bash 5.2 executes the last program of `>(...)` in place. A subshell that ends with code 1 may have skipped commands, so it keeps the old rules.

**Test.** `tests/integration/test_orphan_statuses.py`.

**Cost.** Under such a wrapper, as without one, a process that has an output open and needs over 250 ms to handle the command's `kill $!` fails
the task. `wait $! || true` avoids that. Keeping 2 s for a process that handles the signal would not fix the first case: `timeout` handles it.

**Still open.** A pipeline in a subshell shows only that subshell's code, and its `grep` ends before the later stages. So
`grep | sed` without a match can look exactly like `tool | sed` whose `tool` has failed. Without a wrapper both fail the task
(`grep_pipeline_fails_task`), and in a container both pass in the first second (`failed_pipeline_passes_for_grep`). By reasoning, each
rule that closes one opens the other: accepting pipelines outside saves truncated outputs, and refusing them inside fails `>(tee log | grep ...)` at random.
Without a wrapper, `seq 3 2> >(grep ERR | sed ... >&2) > out/x` failed 6 of 12 tasks at a load average of 50, and `tee log | grep` 1 of 12.
In a container with an exported `lastpipe`, the last stage passes for a single program, so the first of these failed 4 of 12 there too.
