# A log in the results directory blocked the repair of any result

**Found by** a tester (a model). With `-o /results/$sample.log` in one command, a resume refused to recompute a truncated result of another step, and advised moving the results directory.

**Cause.** The literal directory of a path with an expansion counted as read, with everything in it.

**What failed.** A literal extension after the expansion limited the protection to results with that extension. A tester (a model) showed that a
resume then replaced a modified result which the command read as `${index%.bai}.bam`. That loss is worse than the refusal, so the rule is undone.
`test_path_that_may_name_a_modified_result_protects_it` has that case. The test that expected the repair went with the rule.

**Open.** `log_directory_blocks_repair_of_result`. The refusal says that the result is modified and can be deleted.
