# Processes that outlive their command

## Problem

`seq 2000000 | tee >(sort -r | gzip > out/o.gz) > /dev/null` delivered an empty file with exit code 0. Bash does not wait for a
process substitution, and 0.2.0 killed every process when the shell exited. But a command may also leave a daemon, which must
neither hang the task nor survive it. The kernel does not distinguish the two.

## Options

This was decided by cases, which are in `tests/integration/test_background_processes.py`, and not by measurements.

| Option | Why not |
|---|---|
| Append `wait` to the command | It hangs on a daemon, and misses substitutions inside pipelines and other interpreters |
| Wait for every process, or for the end of stdout | It hangs on a daemon |
| Wait only for processes that have an output open | `sort -o` and `... && mv tmp out/x` open it last |
| Fail whenever a process is left | It fails the usual way to write an aligner |
| **Wait while the processes work, then judge the outputs** | Chosen |

An output is unfinished if it is missing, has changed since the last inspection, or is open or mapped for writing. Such an
output is never saved while a process is left: the attempt fails and names the process. The outputs are compared once more after the
kill. [docs/workers.md](../docs/workers.md#background-processes) has the timeouts.

The first version had two gaps. It cut off `tee >(sleep 7; cat >> out/x)`, so a process whose stdin is a pipe without a writer
now counts like an unfinished output. And it failed a slow but steady writer as idle, so a change of an output now counts as work.

A command that leaves no process pays one read of the worker's `children` file, as before.

A review found two more gaps. A crash in the first 250 ms was ignored, because no inspection had yet called an output
unfinished. It now fails the attempt, except for a `SIGKILL` that is not the OOM killer's, since scripts end with `kill -9`.

And under `bwrap --die-with-parent --unshare-pid` or `unshare --pid --fork`, the command at the top still delivered an empty file:
the kernel kills a PID namespace with its first process, before the worker sees an exit. The worker could hold the container open
and judge from outside, but it cannot see Docker's processes. So a short Bash script waits inside (`container_wait.cc`). The
worker inserts it, which leaves fingerprints unchanged. It is tested with bubblewrap only.

An independent check found that a writer's exit code 1 still delivered its truncated output, and that `handoff put` copied a
file beside its writer. The first now fails the attempt. `put` waits, in its own process, for the attempt's other processes
that have the file open for writing. A file that its ancestors have open is exempt, because they wait for `put`.

## Sleeping writers and discarded exit codes

Five cases still saved a truncated output with exit code 0.

| Case | Cause | Fix |
|---|---|---|
| `(sleep 7; echo b >> out/x) &` | It looks like a daemon | A process whose program names an output is a writer |
| `handoff put x f` beside a process that has yet to open `f` | The same | The same search, for `f` |
| `fail > out/x & wait` | Bash reaps the process and drops its code | A trap in each background command |
| Any background failure in a container | The container's first process reaps it | The same trap |
| Code 1 in the first 250 ms | It could not be told from that of `grep` | The trap, or the zombie's name, identifies `grep` |

| Option for a sleeping writer | Why not |
|---|---|
| Fail whenever a process has to be killed | It is the only exact rule, but it fails every task that leaves `gpg-agent` or a monitoring loop |
| Treat a timed sleep as work | Monitors sleep too, and a writer may wait for a socket instead |
| Search the whole command line | A subshell has that of the whole command, which nearly always names an output. So `shell_script.cc` finds the job's own text and the definitions that it uses |

| Option for the exit codes | Result with Bash 5.2 |
|---|---|
| An inherited `ERR` trap | It does not run for `a &` or `(a) &`, which Bash executes without a subshell |
| Collect each `$!`, and `wait` for it at the end | Once Bash has dropped a job, it returns the code of its last process: 0 for `fail \| gzip &` |
| A `CHLD` trap that reads `jobs` | The job is gone by then |
| **Rewrite `a &` as `{ trap ... EXIT; a; } &`** | Chosen. The worker does it, so fingerprints are unchanged. A script that the parser rejects runs as written |

The extra subshell would receive the signal of `kill $!`, and would keep the pipe of `$(server > log &)` open. Such jobs are not rewritten.

About 100 shell idioms, each compared with 0.2.0, then found faults in the rewrite itself. Its marker was descriptor 200, so
`(flock 200; ...) 200> lock &` locked `/` instead. `ps -p $!` measured the subshell. A job's own `EXIT` trap replaced ours. And
code 1 of `grep` was excused even where `set -e` had skipped the rest of the job.

A process with another session, tag and working directory used to belong to no attempt, even with an output open. Its open files now identify it.

## What remains

Whether an idle process will write again cannot be decided. One that has no output open and names none, such as a compiled
program with the path built in, is killed as a daemon. A script file or a program that reaps a failed child and exits with 0 is
believed, and so is a command whose `<(...)` fails, or that takes `$!` beside a `kill` and never checks that job. A container that the command starts itself, or whose command is a list, kills its own writers unseen.
