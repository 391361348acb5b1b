# Where TMPDIR is

## Problem

`TMPDIR` must lie in the sandbox, so that it is measured and deleted; exist in a container that mounts only `$PWD`; and leave
room for a socket's name within 107 bytes. In 0.3.0 it lay beside the working directory, so `apptainer exec -B "$PWD" IMAGE mktemp`
in a command failed. Under a `wrapper` it lay inside, with its long path, so `multiprocessing.Manager()` failed even under `env`.

## Options

These were decided by cases, in `tests/integration/test_temporary_directory.py`.

| Option | Result |
|---|---|
| A relative path, or one through `/proc/self/cwd` | Breaks at the first `cd` |
| `/proc/self/fd/N` | Python closes the descriptor in its children |
| Make `$PWD` itself the short path through the link | Not built. A container that shares `/tmp` would have to mount onto a dangling link |
| `APPTAINER_BIND` | Not built. It serves one tool, and modules overwrite it |
| In `$PWD` only if the command names a container program | Misses every script that starts one |
| **Always in `$PWD`, reached through the link in `/tmp`** | Chosen. It serves every container that shares `/tmp`, as Apptainer's do by default. `find .` now shows the directory |

No one path is both short and valid in a container with a `/tmp` of its own. Under a `wrapper` with a `command` string, the shell
that the worker inserts creates the link again inside the container. Without that shell, a task that names a container program
gets the real path, because `mktemp` is far more common than a socket.

Apptainer 1.4.5 did not start on the test machine, whose root lacks a capability that it requests. All cases use bubblewrap.

## Java

`JAVA_TOOL_OPTIONS` is read before the command line, so the user's own `-Djava.io.tmpdir` wins. `_JAVA_OPTIONS` would override it, and
`JDK_JAVA_OPTIONS` needs Java 9. The inserted shell rewrites the option if a wrapper has changed `TMPDIR`; otherwise Java would get a
path that the container may lack.
