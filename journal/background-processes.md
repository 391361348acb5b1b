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

## What remains

A process that sleeps for more than 5 s with no output open and no pipe as its stdin, and would then append to an existing output, looks exactly like a
daemon and is killed. The exit code of a process that ends before the command is ignored, as in Bash. So is code 1 in the first
250 ms after the command: `>(grep x > out/hits)` ends with it at about the same time as the shell, and would fail at random.
Inside a container with its own process ids, every background exit code is ignored. `handoff put` does not wait for a
process that has yet to open the file.
