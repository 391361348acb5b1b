# A leader that received no status kept leading

**Found by:** A tester, which is a model, with proxies that refused only the leader's outgoing connections. Seed 2190 of the group's
simulation missed its 5 s bound for the same reason: one follower's statuses were delayed, and the other was cut off.

**Cause:** etcd keeps its leader over the connections that the followers open, but only a status makes a record durable, and the
leader fetches those itself. Every rule for a transfer needed a recent status of the successor.

**Fix:** After 1 s without any contact, etcd's leader tries to transfer the leadership to each other member in turn.

**Test:** `LeaderThatReceivesNoStatusTransfersTheLeadership` and `test_leader_that_cannot_open_connections_is_replaced`.

**Cost:** A failover if both followers' statuses are 2 s late.
