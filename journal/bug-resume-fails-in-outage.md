# A resume that had connected failed in a scheduler outage

Found by a tester, which is a model.

**How it showed.** The scheduler stopped while `--resume` computed its checksums, and the command failed 10 s after that.

**Cause.** The plan and the submit have separate connections, and the submit's counted as the command's first.

**Fix.** The limit of 10 s applies only if the command has not reached the scheduler yet.

**Test.** `test_resume_continues_through_an_outage_that_starts_during_its_plan`.

**Cost.** None.
