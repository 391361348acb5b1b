# `collect` in a restored results directory delivered everything and exited with 1

**Found by** a tester (a model).

**Cause.** The backup was older than the `kept` line of the resumed job, so the final check counted too few results.

**Fix.** The scheduler sends the hashes of the kept results. Records with those hashes and the job's environment count as kept, and
their files are verified like any other.

**Cost.** The next resume still recomputes what the job has made from kept results, because the revision of its plan is lost.

**Test.** `test_collect_verifies_the_kept_results_of_a_restored_directory`.
