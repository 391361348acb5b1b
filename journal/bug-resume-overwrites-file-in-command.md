# `--resume` replaced a file that the command reads

**Found by** a tester (a model). `grep PASS /project/variants/x > out/x`, with `--results /project --resume`, replaced its own input.

**Cause.** A command may name a result of its job, so such a path gets no record as an external file, and the check of result paths saw only those records.

**Fix.** The resume refuses a regular file that a command names, if it is at a result path that the manifest has no record of.

**Test.** `test_file_of_the_user_that_the_command_reads_is_not_overwritten`.

**Cost.** One more `stat` per path, and per unrecorded result if a command names a file. For recorded results, see `bug-resume-overwrites-named-result.md`.
