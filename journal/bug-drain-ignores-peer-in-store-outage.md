# A drain left the only copy of a `never` output behind during a store outage

- **Found by:** A tester (a model).
- **Symptom:** All workers were ephemeral and the store was down. A draining worker copied nothing to an idle peer, and its `rerun = "never"` task ran again.
- **Cause:** `replicate_object` relied on the store alone if the workers could not give the whole protection.
- **Fix:** A peer gets a copy too if the holder drains, or if its writes to the store fail. A drain does not wait for a failure, because a write may hang.
- **Test:** `SecondCopyTest.DrainCopiesToAPeerWhileTheStoreDoesNotAnswer`.
- **Cost:** One more transfer for each such output that is not in the store when its holder starts to drain.
