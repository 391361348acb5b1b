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

## Pipelines

A pipeline in a subshell shows only that subshell's code, and its `grep` ends before the later stages. So `grep | tool` without a match looks like
one whose `tool` has failed. A tester, which is a model, had an incomplete directory saved in a container, where one sample of a `grep` excused
code 1 at any later time. Without a wrapper every other program counted, and `2> >(grep ERR | sed ... >&2)` failed 6 of 12 tasks at a load average of 50.

| Option | Outcome |
|---|---|
| In a container, count only programs outside a pipeline | The first version. It missed the tester's case |
| Excuse code 1 only while the `grep` was alive recently | By reasoning: a `grep` that is blocked on its reader lives until that fails |
| **Every other program counts, except `sed`, and in a container `tee`** | Chosen. `sed` exits with 1 only for a bad script, at its start. `tee` does so if it cannot open a file, but containers have always accepted `tee log \| grep` |

**Cost.** In a container, `>(grep ... | awk ...)` without a match can now fail its task, as it does outside.

**Still open.** That failure, also of `tee log | grep` without a wrapper, in 1 to 7 of 12 short tasks (`grep_pipeline_fails_task`): accepting it would save truncated outputs. And
a subshell whose programs no sample has seen passes for one whose `grep` has just ended (`failed_subshell_passes_for_grep`). Refusing that would fail
`2> >(grep ... | sed ...)` at random, and every `2> >(grep ...)` in a Bash that does not execute it in place.
