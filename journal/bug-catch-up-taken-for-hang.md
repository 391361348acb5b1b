# A member took its own catch-up for a hang

**Found by:** Two testers, which are models. With 1,000 graphs and syncs of 40 ms, a restarted member exited after 60 s. Over
20 Mbit/s, one left its generation every 30 s and began its download again.

**Cause:** The first timeout measured a whole batch of writes. The second measured log entries, of which a new etcd participant
gets none until it has the database.

**Fix:** The first measures one operation of an entry. The second restarts whenever etcd takes at least 4 KiB at once from a
peer, which heartbeats never reach.

**Test:** `FailsOnlyIfOneStepOfItsCopyExceedsTheDiskTimeout`, `StaysInItsGenerationWhileItsConsensusDownloads` and `CopyStepTest`.
The testers' scripts took 100 s each, and are not part of the suite.

**Cost:** None. One graph or snapshot must still be written within 60 s.
