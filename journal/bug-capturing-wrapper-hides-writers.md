# A wrapper that reads the command's streams hid its background processes

Found by a tester, which is a model, under `conda run` and `micromamba run`. A writer that failed after the command's exit was saved with exit
code 0. A monitor loop ran forever despite `background = "kill"` or `background_timeout`. 0.4.0 has both.

**Cause.** The wrapper reads a pipe from the command until EOF, so it exits after the background processes. The worker took that for the command's exit.

| Option | Outcome |
|---|---|
| Redirect the command's streams to the logs | By reasoning: it bypasses a wrapper such as `"$@" \| gzip > out/x` |
| The [reaper](bug-container-hides-writers.md) under every wrapper | By reasoning: under `nice` or `env`, a signal would become an exit code, and a container's coarser rules would apply |
| **The reaper if the command inherits a pipe or a socket that is not the worker's** | Chosen: `runtime/container_shell.cc` |

The first version looked only at stdout and stderr, as conda and the tester's mock use those. With the real micromamba it failed: that passes its own
streams on, and waits for EOF on a further descriptor.

The shell waits only for the reaper's end of its pipe. A scan for the tag would also find processes that the wrapper starts later, such as the
reader of that stream. The end of a container kills what is left, but here nothing does. So the reaper kills its descendants if the command fails or
the shell stops waiting.

**Test.** `tests/integration/test_capturing_wrappers.py`.

**Cost.** Every sandbox with a wrapper gets the reaper's 5 kB. Under such a wrapper, a command that a signal ends has exit code 128 plus its number, an error of
a background process now fails the task by a container's rules, and `background = "kill"` takes up to 250 ms.

**Regressions.** A second tester, also a model, found four. The fix stays, because a truncated output with exit code 0 is worse than each.

| Regression | State |
|---|---|
| `time` in the wrapper omitted the command's CPU time and memory, because nobody waited for the subreaper | Fixed. The reaper's exit was the shell's signal that the command had ended, so it could not wait. It now writes the exit code to the shell's pipe, and always waits |
| A wrapper with a pipe that it does not wait for gets a container's 2 s for signals, as in 0.4.0 | [Fixed](bug-reaper-rules-differ.md) |
| The inserted shell neither forwards nor survives a signal from `timeout` in the wrapper | Open: `pipe_wrapper_breaks_signal_handler`. By reasoning, and not built: a shell that only survives makes `timeout --foreground` ineffective, and one that forwards delivers the signal of a plain `timeout` again, after the handler has started |
| A `grep` filter without a match counts as a writer once `out/` has changed | Open, a [fix was undone](bug-reaper-rules-differ.md#two-exemptions-were-undone): `pipe_wrapper_fails_grep_filter` |

**Still open.** A list that does not start with `bash` or `sh` gets no inserted shell, for the [same reason](bug-container-hides-writers.md#the-command-was-a-list)
as in a container. The script is `capturing_wrapper_hides_writer_of_list`.

`seq 3 > out/x 2> >(grep ERR >&2)` failed in 4 of 50 tasks under a capturing wrapper, and in 3 of 50 without any, at a load average of 90. By reasoning, the subshell
still has the output as its stdout at the command's exit. With the redirections in the other order, none of 50 failed. That stays [open](bug-reaper-rules-differ.md#two-exemptions-were-undone) too.
