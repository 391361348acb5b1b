# A copy of a results directory took the job's results

Found by a tester, which is a model.

**How it showed.** After `cp -a out copy`, `collect` into the copy got the remaining results, and `out` could not.

**Cause.** The scheduler knows a directory by an id in its manifest, so a copy looked like a rename.

**Fix.** A collect, an attach and a takeover are refused if the job's recorded path is another directory that still has that
id. Each new collector updates the path, so that a copy of a renamed directory is recognized too.

**Test.** `test_copy_of_the_directory_takes_no_result` and `test_copy_of_the_directory_takes_over_no_held_job`.

**Cost.** One directory that is mounted twice through different file systems counts as a copy; `--overwrite` collects there.
