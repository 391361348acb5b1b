# An unchanged resume replaced results that were right

**Found by** a tester (a model). Each case followed a command that had exited with 0.

| Case | Cause | Fix |
|---|---|---|
| A rollback repeated a delivered result, and the job was then held and taken over | Only a finished job with reruns of its own renewed records | A takeover renews the results that the directory already had, as if it had delivered them again |
| The repeated result was one of a `rerun = "equivalent"` task | The scheduler listed no hashes for it | It lists them apart, so the final check does not require them. A task's records are renewed only if all of them match, or they would name different attempts |
| A rollback repeated a delivered result, and the job then failed | Only a finished job renewed records | A failed job renews those of its tasks with a current commit, unless a rollback is incomplete or an output was not reproduced |
| Another job in the directory changed the digest of an unrelated log during a resume | Any change since the plan gave new results revision 0 | An `ancestors` line names the digests that count |

**Cost.** A takeover appends a line per such result. A resume that runs tasks appends 9 bytes per ancestor of its kept results; above
100,000 it appends none, and any change counts, as before. A job that is cancelled, or is held and never taken over, renews nothing.

**Test.** `tests/integration/test_resume_renewal.py`.
