# A log in the results directory blocked the repair of any result

**Found by** a tester (a model). With `-o /results/$sample.log` in one command, a resume refused to recompute a truncated result of another step, and advised moving the results directory.

**Cause.** The literal directory of a path with an expansion counted as read, with everything in it.

**Fix.** If a literal extension follows the expansion, the path protects only directory results and results with that extension in their path. A symbolic link with the extension in that directory protects all results, as before. The refusal says that the result is modified and can be deleted.

**Test.** `tests/integration/test_resume_named_directories.py`.

**Cost.** One listing of the directory per extension.

**Open.** `/results/$sample`, as in `mkdir -p`, may be any result, so it still protects all of them (`log_directory_blocks_repair_of_result`).
