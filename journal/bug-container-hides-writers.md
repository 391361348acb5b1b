# A container hid a failed writer, or ended before it

Known from reviews by models. With a PID namespace of its own, a container delivered a truncated output with exit code 0 in two ways.
The tests are in `tests/integration/test_container_writers.py`.

## A background writer failed

**Cause.** The namespace's first process reaps the orphans and drops their exit codes.

| Option | Outcome |
|---|---|
| Collect them in the inserted Bash | Bash cannot become a subreaper |
| A pidfd for each process, from outside | Needs Linux 6.15, and Docker's processes are not the worker's descendants |
| Run `handoff` in the container | The image does not have it, and a copy per sandbox is too large |
| **A subreaper of 4 kB without a C library, in the working directory** | Chosen: `runtime/container_reaper` |

It records each failed orphan with what `/proc` showed of it, and the worker decides. The first version looked at the descriptors only at
the command's exit, and missed `(...) > out/x &` in the first run of its test: the subshell had not opened its file yet.

**Cost.** That file in each sandbox with a wrapper and outputs, and two more processes in such a container. An error there now fails the
task, as it does outside. The system calls are written for x86-64 and AArch64, and only the first is tested. The second compiles, and passes on an exit code under QEMU.

### Gaps in the first fix

A tester, which is a model, found these.

| Showed as | Cause | Fix |
|---|---|---|
| Beside `grep` or `kill`, a writer that created its output late and failed was saved | The exceptions relied on samples of the open files | They end if a ctime in `out/` is later than the command's exit. That for `kill` is [gone](bug-harmless-exit-codes.md) |
| After `exec > >(tee log)`, a failed writer was saved in up to 38 of 200 tasks | At the command's exit `tee` did not have its stdin yet, so the writer passed for a `<(...)` | Each inspection looks for a reader again, outside containers too |
| Every task failed if the wrapper ignored SIGCHLD | `wait4` returned ECHILD | The reaper resets the action for itself |

**Cost.** In a container, `2> >(grep ...)` without a match fails the task if another process writes an output after the command's exit.

### Errors that the reaper could not see or report

A tester, which is a model, found the first. The others are from reviews by models.

| Showed as | Cause | Fix |
|---|---|---|
| With the machine's `/proc`, a failed writer was saved | The ids of `/proc` were not those of `wait4`, so the reaper inspected nothing | It translates them with `NSpid` |
| The same without `/proc`, or after `>&-` | An orphan without a visible stdout passed for one that was exiting with the command | It must also have lost its address space |
| The same with a read-only `.handoff` | The failed write of the record was ignored | The reaper tells the shell through its pipe, which fails the command |
| Any reader of a pipe passed for the `grep` that the command named | The reaper did not look at programs | After the first second, the orphan's tree must have run `grep`. Forbidding other programs too failed `>(tee log \| grep ...)`, as a tester found |

**Cost.** Without `/proc` or a writable `.handoff`, the exit code of a `<(...)` or a `grep` that outlives the command fails the task.

### SIGKILL within 2 s

A tester, which is a model, killed a writer 1 s after the command's exit, as the kernel does for lack of memory, and its output was saved.

**Cause.** Every signal in the first 2 s passed for the command's own `kill`.

**Fix.** SIGKILL has no handler, so the command's is pending or has taken effect at its exit. The reaper looks for it then. A later one counts
at once for a process that has an output open, and code 137 of its shell after 250 ms, as outside. The test is in `test_capturing_wrappers.py`.

**What remains.** Without `/proc`, every signal keeps the 2 s. With it, the other signals [now have 250 ms](bug-reaper-rules-differ.md).

## The command was a list

**Cause.** The shell that waits was inserted only before a `command` string.

**Fix.** It also precedes every list whose first word is `bash` or `sh`, and marks the start of both.

The first version looked only at the end of the arguments. A tester, which is a model, had the script inserted into
`["tool", "--shell", "bash", "-c", "4"]` and `["xargs", "-I@", "sh", "-c", ...]`. Now the graph and the TaskSpec have the wrapper's length,
so the command's first word is known, also after a `wrapper` list. The digest of a job's definition leaves it out, which keeps the claims of 0.4.0 valid.

A tester, which is a model, found that a wrapper which joins its arguments into shell text then broke `["bash", "call.sh"]`. A list now
gets no shell if the wrapper starts with `ssh`, or has `$*` without `$@`. A script that joins them cannot be recognized
(`joining_wrapper_breaks_shell_list`). That fails with code 2, whereas no shell would deliver truncated outputs. By reasoning, a script that
also works as joined text is unsafe: its second line would run outside a container that the wrapper puts before `$*`.

**What stays open, because no rule can be right.** `["sort", "in/x"]` is a program after `bwrap ...`, and the arguments of a tool after
`bwrap ... samtools` or `docker run IMAGE` with an entry point. A word that is inserted for the first breaks the second, and a search in `PATH`
finds `sort` in both. A trial run of the wrapper with a probe would run that tool with wrong arguments.

Nor does observation help. From outside, the kernel's kill of the namespace looks the same with and without a writer. And a wrapper that
ignores its arguments and exits with 0 looks like an entry point that has checked them. Refusing all such lists would reject every
image with an entry point. The scripts are `container_ends_before_writer` and `wrapper_skips_list_command`.
