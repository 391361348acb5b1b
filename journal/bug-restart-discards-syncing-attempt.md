# A scheduler restart discarded a finished attempt (K29)

- **Found by:** Simulator seed 40276710, and a tester (a model) on real processes.
- **Symptom:** The attempt ran again although its worker was healthy.
- **Cause:** The producer's copy was evicted while the task was `saving`, and a restart rejects the copies on other
  workers until then.
- **Fix:** That copy is not evicted until the task is done.
- **Tests:** `CommandsTest.OriginalOfASyncingAttemptIsNotEvicted`, which fails without the fix.
  `PinnedScenarioTest.RestartKeepsAnAttemptThatIsSyncing` has the seed's scenario, but passes without the fix on the present core.
- **Cost:** It keeps its space for the time of a sync.
