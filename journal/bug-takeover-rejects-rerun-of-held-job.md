# A takeover discarded the rerun of a held job, and then failed

**Found by:** A tester, which is a model: `takeover_rejects_rerun_of_held_job`.

**Symptom:** A held job had rerun a random task after a worker loss, which changed no delivered result. The resume deleted its held output,
ran it again, and failed with "its outputs differ".

**Cause:** A collector records the digests of such a rerun when the job finishes or fails, and did not when it was held. So the manifest
required the digest of the first attempt.

**Fix:** A held job lists its deliveries like a failed one, under the same condition that no rollback is incomplete.

**Test:** `test_takeover_adopts_a_rerun_that_has_changed_no_delivered_result`.

**Failed attempt:** Listing them also after the rerun of a result with `rerun = "equivalent"` made a takeover that changes that key
repeat the task, which `test_takeover_adopts_the_consumer_of_a_recomputed_result_only_if_equivalent` showed. Such a held job still lists nothing.

**Cost:** One pass over the tasks of a held job that has had a rerun, when its collector ends.
