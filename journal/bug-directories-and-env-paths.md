# Directories and paths in `env` were not compared

Found by a review of the documents by a model.

**How it showed.** A resume kept the results of a replaced index directory or `env.REFERENCE` file.

**Cause.** Only regular files in cells were recorded.

**Fix.** Both are recorded; a directory by the names, sizes and times of its files. Tasks often write to such paths, so a
change asks for a choice instead of recomputing a campaign. The rest cannot be seen from outside a task. So is each regular file whose
absolute path is a word of a command; the choice is then made per path. A command can
compute a path, a relative path depends on where the command changes to, a URL has no state without a request to a foreign
server, and programs are installed on the workers, where the client has no access. Tracing the reads of each task would see
only the machine that ran it, which may be gone at the resume.
`tests/known_bugs/documented/resume_ignores_external_paths.py` shows what remains: the path is computed by
the task, so the job file, the sheet and the manifest are the same whichever file it reads, and only a rerun of every task could tell.

**Test.** `tests/integration/test_resume_outside_changes.py` and `test_resume_command_paths.py`.

**Cost.** A command that writes to a file by an option, or names a program that is upgraded, needs one choice for that path. Each submit lists up to 100,000 entries per directory. A larger one always counts as changed, so its first resume asks for a
choice.

**What failed.** The first version compared 10,000 entries, and left out mounts and every results directory. It kept a stale result
after a change in any of those, which a tester (a model) showed with a directory that an earlier job had delivered to. The next version
counted the job's own results below a symbolic link. Those of a dropped array still count, because another job may have made them.
