# Results of two versions met after a concurrent job or a move, and current ones were recomputed

Found by two testers, which are models.

**How it showed.** A result stayed current after another job had replaced the kept result that it was made from, or after
`collect --overwrite` had moved its job to a new directory. Conversely, an unrelated `--resume` outdated all that a running job
then delivered, and so did `collect` of an earlier failed job. A job that ended without a collector lost its checks, and which task
was not reproducible.

**Cause.** A job has no digests of the tasks that it skips. Whether those had changed was inferred from `overwrite` lines, which only
say that some job had `--resume`. Any collector that saw a job's end applied its unreproduced tasks, and nothing else did.

**Fix.** A resume records the revision of its plan. Its records get revision 0 once another job has changed a digest since, or in a
manifest without that plan. An ended job writes to the manifest only while it has its claim, and the next resume records the
end of a job whose claim is still there. Claiming the kept results would have refused jobs that may share a directory.

**Test.** `tests/integration/test_resume_lineage.py`.

**Cost.** A concurrent job that changes an unrelated digest still outdates a resumed job's further results.
