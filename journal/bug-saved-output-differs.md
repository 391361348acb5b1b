# The saved output was not what the task had left

Testers, which are models, found each case. The tests are in `tests/integration/test_saved_outputs.py`.

| Case | Cause | Fix |
|---|---|---|
| Behind an overlay, `mv in/x/chunks out/` hid an undeclared chunk | The check listed the upper layer | It lists through the overlay |
| A late write of an outside service reached another task's result | A reused sandbox kept its path | It is renamed before it is emptied, at one `rename` for each short task |
| In a directory, a link into `/proc` was saved empty, and one into `/sys` suspended every worker | The archive trusted `st_size` | The task fails and names the file. A tar header needs the size first, and such a file may change between two reads |
| Under a `wrapper`, a link was saved with the host's file at that path | The worker follows links after the container has ended | A link that leaves the sandbox fails the task, unless the inserted shell has seen the worker's own mounts |

Copying the targets inside the container was rejected: it needs tools there, misses list commands, and would precede the
background writers where the worker is the one that waits for them.
