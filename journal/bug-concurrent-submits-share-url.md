# Two submits for one results URL both made a job

**Found by:** A tester, which is a model. After a scheduler restart with an absent worker, a second `run --resume` came while the first one's submit was
pending. Both jobs ran a `never` task at the same time, and the first failed at its first export.

**Cause:** A client saw only the accepted jobs, and the scheduler did not compare results URLs.

**Fix:** The list of jobs also names the URLs of pending submits. A client waits for those before it reads the manifest, and then attaches or is refused.
If it has missed the other submit, which was still on its way, the scheduler fails the job with the lower epoch as soon as it has both.

**Tests:** `test_submit_waits_for_one_that_a_restarted_scheduler_has_not_answered` and `OnlyTheJobWithTheHighestEpochOfAUrlStaysLive`.

**Cost:** One more request to the scheduler per submit to a URL.

**Rejected:** Refusing the second submit. It has created a higher epoch by then, so neither job could export.
