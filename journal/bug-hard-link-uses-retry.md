# A tool's refusal of a hard link used a retry

Known from the design, by a model. `gunzip in/x.gz` fails on a file with two links, and with `retries = 0` that failed the task.

| Option | Outcome |
|---|---|
| Repeat every failure of an attempt with links | Each failing container task would run twice despite `retries = 0` |
| Copy the inputs if the command names such a tool | Nearly every command names `gzip`, and a script hides it |
| **Repeat it if its logs have the message of gzip, bzip2, xz or tar** | Chosen. No system call shows the refusal |

The first fix made the copies mandatory. A tester, which is a model, found that tar's warning about an unrelated file then failed a task
for lack of space, with retries left. The copies are now optional, like those of a retry, and only a task's first failure is exempt.

**Test.** `tests/integration/test_linked_inputs.py`.

**Cost.** A false match costs one attempt. Another tool, a translated message or a redirected stderr still uses
a retry, or needs `copy_inputs = true`.
