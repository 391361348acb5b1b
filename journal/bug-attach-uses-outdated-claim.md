# An attach failed on moved or touched files, and on a truncated claim

Found by two testers, which are models.

**How it showed.** After a rename of the project, an attached resume uploaded from the old paths. After a `touch` of an input,
it took the running job for another one. After an append to the claim on a full disk, no command could read the claim.

**Cause.** The upload paths came from the first submit. The definition's digest covered modification times. An append continued
the truncated line.

**Fix.** An attach appends its own paths to the claim, and the digest leaves out the times. An append first cuts off an
incomplete line. Ending that line instead would turn a truncated `job 123` into job 12.

**Test.** `test_attach_follows_files_that_were_touched_and_moved` and `test_truncated_append_leaves_the_claim_readable`.

**Cost.** `--resume` does not attach to a running job of 0.4.0 that has `[files]` and was itself resumed; `collect` continues it.
