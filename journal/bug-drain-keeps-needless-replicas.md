# A stopped worker keeps replicas that a peer in its handshake also has

- **Found by:** The simulator, with seed 1862001662 of `--hold`. A model examined it.
- **Symptom:** After a takeover and a failover, a worker that had got a signal left with its replicas, although two peers had them.
- **Cause:** One peer had sent its inventory and was still renaming its replicas. Until it is ready, it is no safe holder and no target
  of a copy, so the drain saw a single copy. The checker counts it as a holder.
- **Open:** `simulated_drain_keeps_needless_replicas`. Nothing is lost, and the worker deletes the files when it returns. No fix was tried,
  because a drain that waits for a peer's handshake could run into its timeout.
