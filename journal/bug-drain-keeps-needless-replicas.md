# A stopped worker keeps replicas that a peer in its handshake also has

- **Found by:** The simulator, with seed 1862001662 of `--hold`. A model examined it.
- **Symptom:** After a takeover and a failover, a worker that had got a signal left with its replicas, although two peers had them.
- **Cause:** One peer had sent its inventory and was still renaming its replicas. Until it is ready, it is no safe holder and no target
  of a copy, so the drain saw a single copy. The checker counts it as a holder.
- **Fix:** With [protected objects](protected-objects.md), a drain waits while `may_gain_copy` finds a live peer that could protect the object, and that includes
  one in its handshake. This was concluded from the code, because the seed has another history. `check_kept_replicas` still judges every such exit.
