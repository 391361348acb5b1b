# A wrapper changed which errors of background processes count

Found by testers, which are models, and by a model's review.

| Showed as | Cause | Fix |
|---|---|---|
| In a container or under a wrapper with a pipe, a writer that SIGTERM ended within 2 s of the command was saved | The reaper looked only for a pending SIGKILL, so every other signal needed a long grace | It looks for the same pending signals as the worker, and allows a handler the same 250 ms |
| `>(grep a > f; tool f >> out/x)` was saved although `tool` failed with code 1, and in a container so was any filter that failed within 1 s | Only samples of the live process showed what it ran | The zombie of another program counts, and in a container so does a subshell that was seen to run one |

Bash 5.2 executes the last program of `>(...)` in place. The zombie has the name of that program, which can revoke an exemption but never grants one.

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
| **Every other program counts, except `sed` and `tee` in a container** | Chosen. `sed` exits with 1 only for a bad script, at its start. `tee` does so if it cannot open a file, but containers have always accepted `tee log \| grep` |

**Cost.** In a container, `>(grep ... | awk ...)` without a match can now fail its task, as it does outside.

**Still open.** That failure, also of `grep | sed` and `tee log | grep` without a wrapper, in 1 to 7 of 12 short tasks (`grep_pipeline_fails_task`): accepting it would save truncated outputs. And
a subshell whose programs no sample has seen passes for one whose `grep` has just ended (`failed_subshell_passes_for_grep`). Refusing that would fail
`2> >(grep ...)` at random.

## Two exemptions were undone

A tester, which is a model, had incomplete outputs saved through both. No release had them.

| Exemption | Wrong answer | Open again |
|---|---|---|
| Code 1 of a process that ends as `grep`, whatever it had open | Bash 5.2 executes the check of `(tool > out/x; grep -q END out/x) &` in the subshell's process, so its failure was ignored | `late_grep_filter_fails_task`, `pipe_wrapper_fails_grep_filter` |
| `sed` beside `grep`, without a wrapper | One sample of `>(grep \| sed > rows; report rows out/x; ...)` excused the later failure of `report` | The failure of `grep \| sed`, which `grep_pipeline_fails_task` shows with `awk` |

A lone `grep` had the second flaw before, so each inspection now revokes the exemption of a subshell that runs another program. One that
starts and fails between two inspections is still missed, unless it is the subshell's last command.

Narrower versions of the first exemption fail by reasoning. A process that is `grep` at the command's exit may be checking a large output that it
wrote before. And the subshell of `tool > out/x 2> >(grep A | grep B >&2)` has the output as its stdout, as a writer has
(`stderr_filter_after_output_fails_task`). `|| true` in the filter avoids all of these failures.

The same tester found that the reaper inspected all orphans for each exit with code 1, so that 500 of them reached a `timeout` of 10 s. It now
reads only the zombie's name. The test is `test_reaper_makes_a_constant_number_of_reads_per_failed_orphan`.

## Still open: SIGPIPE of a `<(...)` that has an output open

Since the 250 ms rule, `exec 3> out/x; head -n 1 <(slow producer) >&3` fails under a reaper, as it does without one
(`unread_substitution_fails_wrapped_task`). The worker cannot tell it from `<(slow producer; echo b >&3)`, which has the same descriptors and
status and loses a line. With the former 2 s, that output was saved in 3 of 3 tasks, so they were not restored for SIGPIPE.
`test_sigpipe_of_a_substitution_that_writes_an_output_fails_the_task` has that command. `<(slow producer || true)` avoids the failure.

## Still open: a short program after `grep`

A model found this by reading, and `short_program_passes_for_earlier_grep` shows it. In `>(grep a > rows; tool; echo b >> out/x)`, a sample of the
`grep` excuses code 1 of the subshell until another sample sees `tool`. Samples are 1 s apart, so a `tool` that fails at once is missed, and the
output is saved without its last line. No fix was tried: the subshell reaps `tool`, and then has the same status as after a `grep` without a match.
