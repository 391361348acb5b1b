# `--resume` overwrote inputs, other results and directories of the user

Found by two testers, which are models.

**How it showed.** A step whose outputs `vcf/{sample}` became the directory `vcf` deleted the results of removed samples and
the user's notes. A result at the path of the job's input, sheet or job file replaced it. The exit code was 0.

**Cause.** `may_overwrite` skipped every check of the target.

**Fix.** `client/result_overlap.cc` refuses a result that lies in another recorded result, that would replace a directory
with content that is not this result, or that overlaps a file of the job. It runs before the submit, an attach and
`collect --overwrite`, and its first two rules run again at each delivery. A record is dropped once a later one lies in
its path; without that, a directory result that the user had deleted blocked every later resume.

A cell may name a result that the job has delivered before, so only unrecorded paths are compared with cells.
Version 4 of the graph has the paths of the job file, the sheets and `[files]`, so that `collect --overwrite` can
compare them. The graph of a job that 0.4.0 submitted lacks them.
[Sources that move later](bug-collect-overwrites-moved-source.md) are recognized by their contents.

**Test.** `tests/integration/test_result_overlap.py`.

**Cost.** One `lstat` per result, and the resolution of each input's path if any result exists. After `.handoff` is deleted,
a resume refuses to replace directory results until they are deleted too.
