# Exit code 0 with results that the scheduler had not delivered

Found by three testers, which are models.

**How it showed.** After a restore of the results directory or of the cluster, `collect` exited with 0 on two versions of an output.
So did `run` after an older directory was moved over a result, or the target of a linked result was deleted.

**Cause.** The final check compared the files with the directory's own manifest, and took any older ctime for an intact file.

**Fix.** A finished job journals a hash of each result's fingerprint and checksum, which the manifest must have. A file is not read
again only if its inode, ctime and size are exactly those that this process saw. One sum over all results was rejected, because the
client cannot tell which of them the scheduler knows.

The comparison leaves out an equivalent task that was rerun, whose delivered bytes the scheduler no longer knows, results beyond the
first 4,194,304, and a job whose graph is released.

**Test.** `test_restored_directory_with_a_superseded_result_is_reported` and `test_result_that_is_replaced_by_an_older_file_is_reported`.

**Cost.** 8 bytes per result in the journal, and one `stat` per result at its delivery and before a plan.
