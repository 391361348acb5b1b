# `handoff put` saved a file before its last write

## A writer with an inherited descriptor

Found by a tester, which is a model: `exec 3> f; tool >&3 & handoff put x f`.

**Cause.** A file that the calling shell had open was exempt altogether, because every child inherits that descriptor.

**Fix.** A process that has it as its stdout counts, unless it reads the put's own output and so waits for it. A tester, which is
a model, found that two concurrent puts of that file then waited for each other. Such puts, their ancestors and their readers are exempt too.

**Test.** `tests/integration/test_put_inherited_file.py`.

**Cost.** After `exec > f`, a put of `f` waits for every background process of that shell, up to `background_timeout`. That includes a
helper that never writes (`put_waits_for_silent_helper`), which looks like a writer that has not written yet. The rule stays, because an
error is better than an incomplete output.

## A program that opens the file later: no fix is possible

Take `program & handoff put x f` with two programs that make the same system calls until the put returns. One then appends to `f`, and the
other is a server that the script ends after the put. The put must wait for the first and must not wait for the second, and it cannot tell
them apart. Waiting for both fails every streaming producer at its timeout.

Nor can the worker repair it afterwards. A put is journaled, and its consumers may have run, before the command continues. A later change
of `f` is also what a correct loop does that reuses one temporary file. `put_misses_later_writer` shows the case.
