# Waiting and `handoff put` failed in unusual surroundings

Testers, which are models, found each case. The tests are in `tests/integration/test_task_surroundings.py`.

| Case | Cause | Fix |
|---|---|---|
| In a PID namespace with the machine's `/proc`, a put saved an empty file | It passed the ids of `/proc` to system calls | There it reads sessions and tags from `/proc` |
| A container without `/proc` ended before a writer that Python had started | The writer had closed the shell's descriptor | The [reaper](bug-container-hides-writers.md) holds it until its last child has ended |
| A put in a container waited for 15 s | It took the worker's own shell for a writer | That shell is exempt |
| With `IFS` set by `BASH_ENV`, that shell waited for itself | It joined a list with the user's separator | It sets its own |
| With a colon in the worker's directory, tasks did not find `handoff` | `PATH` cannot hold a colon | The entry leads through the worker's link in `/tmp` |

**Cost.** In the first case, a put reads two files for each process of the machine.
