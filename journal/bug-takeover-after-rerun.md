# A takeover at a URL left adopted results outdated

**Found by** a tester, which is a model, on 0.6.0: `takeover_leaves_export_outdated`.

**Symptom.** A held job with a results URL had rerun a random task. Its takeover exited with 0, but the next resume ran tasks again, also those with
`rerun = "never"`, and replaced their results. [bug-takeover-rejects-rerun-of-held-job.md](bug-takeover-rejects-rerun-of-held-job.md) has the form for a directory.

**Cause.** `adopt_commit` writes no receipt for a result that the location already has, so its record kept a revision from before the rerun.

**Fix.** The replay of a finished takeover renews the records that it has kept, if only a rerun in the job that delivered them has outdated them.
A record keeps its job, and so its environment.

**Test.** `test_takeover_adopts_a_rerun_that_has_changed_no_delivered_result[url]`.

**Rejected.** Exporting the result again needs a copy that the held job may have released. Renewing every kept record could pass results of
two versions of an ancestor for current, because a third job may have recorded a digest that the takeover has not adopted.

**Cost.** One pass over the manifest's results after a takeover. If a third job has changed a digest since the delivery, or if no client reads the
receipts while the scheduler knows the takeover, the next resume still recomputes those results.
