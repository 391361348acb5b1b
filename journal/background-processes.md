# Processes that outlive their command

## Problem

`seq 2000000 | tee >(sort -r | gzip > out/o.gz) > /dev/null` delivered an empty file with exit code 0. Bash does not wait for a
process substitution, and 0.2.0 killed every process when the shell exited. But a command may also leave a daemon, which must
neither hang the task nor survive it. The kernel does not distinguish the two.

## One rule

The sections after this one describe 0.3.0, which guessed from idle timers whether a process was a daemon. Four searches each found
a writer that it cut off, and `echo a > out/o; (sleep 20; echo b >> out/o) &` still delivered only `a` with exit code 0. Whether an
idle process will write again cannot be decided, so the job file now says it.

| Option | Result |
|---|---|
| Longer idle timers | Any bound has a writer that sleeps longer, and every daemon pays it |
| Wait without a limit | A forgotten agent holds its slot until `timeout`, which has no default |
| Kill at the limit and save the outputs | The same wrong result, later |
| **Wait for every process; at `background_timeout`, fail and name them** | Chosen. A retry would leave the same daemon, so there is none |

The idle and busy timers, the sampling of thread states, the cases for an orphaned `sleep` and the idle marker are gone. The
rules for exit codes are unchanged, and are most of what remains in `background_waiter.cc`. `background = "kill"` enters the
fingerprint, because a user who removes it to repair a truncated output expects `--resume` to run the task.

The shell in a container used five signs to recognize the command's processes. It now uses two: descriptor 199, which needs no
`/proc` and ends the wait without polling, and the value of `ulimit -x`, which survives Python's `close_fds`, `setsid` and `cd`.
`kill -0 -1` would be shorter, but it also sees the container's own helpers, and other tasks in a shared container.

The names for `status` pass through a file in the sandbox, because that shell has no other channel to the worker. The worker's own
waiter writes the same file, so there is one reader.

`handoff put` keeps its guess about a process that may open the file later. The command is still running then, so waiting for every
process could deadlock, and without the guess `(sleep 1; echo b >> f) & handoff put x f` would lose its line again. Its idle timer
is replaced by `background_timeout`, at which it always fails.

Inside a container with its own process ids, exit codes stay unseen. A container that the command starts itself, or whose command
is a list, kills its own writers. So does any container for a writer that has closed descriptor 199 and changed `ulimit -x`, or,
without `/proc`, has only closed the descriptor. In `tee >(fail && cat t >> out/x) | head -1`, the substitution looks like a producer
of input, and its exit code is ignored.

## Options in 0.3.0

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
kill.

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

## Rewriting the script: built and removed

`fail > out/x & wait` saves a truncated output with exit code 0, because Bash reaps the process and drops its code. Commits
36b7d1f, 160c690, 9715284 and 66323cb tried to fail such an attempt.

| Option for the exit codes | Result with Bash 5.2 |
|---|---|
| An inherited `ERR` trap | It does not run for `a &` or `(a) &`, which Bash executes without a subshell |
| Collect each `$!`, and `wait` for it at the end | Once Bash has dropped a job, it returns the code of its last process: 0 for `fail \| gzip &` |
| A `CHLD` trap that reads `jobs` | The job is gone by then |
| Parse the script, and rewrite `a &` as `{ trap ... EXIT; a; } &` | Built in those commits, and removed |
| **Run the command as written** | Chosen |

Each batch of shell idioms, compared with 0.2.0, found new faults in the rewrite. Its marker descriptor replaced that of
`flock 200`, and `ps -p $!` measured the extra subshell. After those fixes it still changed `$_` and `PIPESTATUS`, and failed jobs
that worked on 0.2.0: Python piped into `head`, `xargs grep`, and `fail & wait || true`. Whether a discarded code matters is known
only to the script's author.

The goal was wrong, too. The worker is responsible for a process that it would kill. One that has ended before the command is the
script's to check, as in any shell. The idioms remain as a test that compares outputs and exit codes with plain Bash.

## Sleeping writers

`(sleep 7; echo b >> out/x) &` was killed as a daemon after 5 s.

| Option | Why not |
|---|---|
| Fail whenever a process has to be killed | It is the only exact rule, but it fails every task that leaves `gpg-agent` or a monitoring loop |
| Treat a timed sleep as work | Monitors sleep too, and a writer may wait for a socket instead |
| A process whose program names an output is a writer (36b7d1f) | A subshell has the command line of the whole script, so this needs the parser. A monitor such as `du out/x` names an output too |
| Require 15 idle seconds in succession | A monitor that works for 1 s in every 10 never has them |
| **Also wait until the outputs have been unchanged for 15 s** | Chosen. A leftover daemon costs 15 s instead of 5 s |

In a container, a runnable process counted as working. At a load average above 200, a loop with `sleep 1` then failed its task in
1 of 5 runs. Work there now also requires CPU time.

`handoff put` cannot wait that long for every process, because the command is still running and may put many files. It waits for
shells and for programs with the file's name in their arguments, until they are 15 s old. So a monitoring loop delays a task's puts
by 15 s in all.

`while :; do free; sleep 60; done > out/usage & ...; kill $!` worked on 0.2.0 and then failed, because the orphaned `sleep` keeps
the output open. The descriptors of an orphan whose executable is `sleep` are now ignored: it writes nothing, and no script
continues after it. After `exec > >(cat > out/o)` it also keeps `cat` from seeing EOF, so at the idle timeout it is killed first, and the
wait continues. Killing it at once would shorten `sleep 5 | tool &`.

`head -3 <(echo f | xargs cat) > out/o` failed in 8 of 10 runs, because `xargs` exits with 125 just after the command. The
descriptors are now read at the command's exit. An orphan only supplied input if its stdout is a pipe that is no process's stdin,
its own stdin is no pipe, its process tree has no output open, and no output is missing. Its exit status is ignored.

A process with another session, tag and working directory used to belong to no attempt, even with an output open. Its open files now identify it.

## Markers of the shell inside a wrapper

Without `--die-with-parent`, a daemon outlives bubblewrap, and cost 15 s inside the container and 15 s outside. The shell now
creates a marker at its idle timeout, and the worker counts that time. Killing the daemon inside would skip the worker's stricter
inspection, which also finds mappings and linked outputs.

`wrapper = "bash -lc"` runs only the first argument, so a task without outputs succeeded without having run. For such tasks the
shell now records its start in a second marker, or on stderr if the container is read-only. A list command has no such shell.

A third search found three faults in that shell:

| Fault | Fix |
|---|---|
| Python's `Popen` closes descriptor 199, so the shell did not wait, and `sort` left an empty output | A process that is newer than the shell and has its working directory in the sandbox counts too |
| A loop that appends a line per second was cut off after 16 lines | A change of a declared output counts as work, as outside a container |
| With `$PWD` mounted at another path and stderr redirected, a task without outputs failed as not started | The marker's relative path is tried too |

A fourth search found more:

| Fault | Fix |
|---|---|
| In a container, `Popen(..., cwd='/tmp', stdout=open('out/o', 'w'))` was cut off | A new process also counts if it has a file of the sandbox open, or the shell's stderr |
| Anywhere, an orphaned `sleep` blocked `exec > >(sort > t; cat t >> out/o)`, which was then killed as a daemon | Such a `sleep` is killed even if the outputs look finished, and its reader gets 15 s more, with code 1 accepted for another 250 ms. So `sleep 600 \| tail -f log &` costs 30 s |
| `{ head -3 <(echo f \| xargs cat); } > out/o 2>&1` failed at random, also in a `while read` loop | A producer may have an output as its stderr, and a pipe as its stdin if its stdout has no reader |

Moving the decision from that shell to the worker was considered again, and not built. The worker cannot see Docker's processes,
and the container's first process reaps the orphans, so their exit codes would still be lost.
