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
| **A subreaper of 3 kB without a C library, in the working directory** | Chosen: `runtime/container_reaper` |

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

## The command was a list

**Cause.** The shell that waits was inserted only before a `command` string.

**Fix.** It also precedes `bash ... -c SCRIPT` and `sh ... -c SCRIPT`.

The first version looked only at the end of the arguments. A tester, which is a model, had the script inserted into
`["tool", "--shell", "bash", "-c", "4"]` and `["xargs", "-I@", "sh", "-c", ...]`. Now the shell must be the first word after a `wrapper` string.
The worker does not know where a `wrapper` list ends, so there the fix is undone (`wrapper_list_ends_before_writer`), and any list that
ends with `bash -euo pipefail -c X` still passes for a string. Storing the wrapper's length in the graph and the TaskSpec would fix both.

**What stays open.** Any other list may be the arguments of an image's entry point or of a wrapper such as `python3`, and an inserted word
would break those. From outside, the kernel's kill of the namespace looks the same with and without a writer. For the same reason nothing
marks the start of such a list, so a tester, which is a model, had a task without outputs succeed under `wrapper = "source setup.sh"`.
The scripts are `container_ends_before_writer` and `wrapper_skips_list_command`.
