# `HANDOFF_TASK_INDEX` was unset for some uploaded scripts

Found by a tester, which is a model, and by a review.

**How it showed.** Every task processed index 0 if the script lay below a symbolic link in a `[files]` directory, or had
over 1 MiB.

**Cause.** The search for the name did not follow links, as the upload does, and skipped large files.

**Fix.** It reads exactly the bytes that are uploaded. An installed program stays unseen: the client cannot read it.
Setting the variable without a fingerprint keeps stale results, as in 0.2.0, and a fingerprint for every task reruns a
campaign when a row is inserted. `tests/known_bugs/documented/installed_script_lacks_task_index.py` shows that case.

A second look found no fix that keeps both promises of a resume. `getenv` makes no system call, so the worker cannot learn whether a
program has read the variable, and must either rerun every task whose index has moved or keep some that depended on it. A value that is no
number, instead of none, would make arithmetic fail, but `seed=$HANDOFF_TASK_INDEX` would still be equal in all tasks. It was not built.

**Test.** `tests/integration/test_resume_outside_changes.py`.

**Cost.** A submit reads each source of `[files]` once more.

A search on the worker, in the files that the command's words name, was not built either. It misses a script that another one starts. It
fails a correct task whose script only mentions the name. And its lookups in `PATH` precede every task, where no kill can interrupt a hung mount.
