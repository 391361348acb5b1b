# A `wrapper` that ended with `;` ran the command outside it

Found by a tester, which is a model, by reading. With `wrapper = 'tool run IMAGE;'`, the task ran the host's programs if the
wrapper succeeded without a command. With `&`, even its failure went unnoticed.

**Cause.** The command is appended to the text as `"$@"`, which after `;` or `&` is a command of its own.

**Fix.** Such a text is refused. A final comment already fails the task before its command runs.

**Test.** `tests/unit/job/wrapper_test.cc`.

**Cost.** `wrapper = 'module load bwa;'` worked, and cannot be told from the mistake. It must now end with `&&`, which changes the
fingerprints of its tasks.
