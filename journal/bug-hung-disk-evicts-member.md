# A member left its generation while its disk hung

- **Found by:** A tester (a model).
- **Symptom:** After a member's file system had hung for 34 s, the loss of another member stopped the group. The member did not
  reliably exit after a minute either.
- **Cause:** etcd blocks first and delivers no entry, so the journal thread had no write that could hang. The member took the
  silence for a deadlock.
- **Fix:** After 3 s without a command, the journal thread rewrites the file of the reserved generation. A hang then shows as usual.
- **Test:** `MemberTest.StaysInItsGenerationAndThenFailsWhileItsIdleDiskHangs`.
- **Cost:** Two syncs every 3 s while no entry arrives. A deadlock is not resolved while such a write takes over a second.
