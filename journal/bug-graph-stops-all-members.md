# A graph that did not fit stopped all three members

**Found by:** A tester, which is a model, with 120 MB on disks of 300 MiB. The repeated submit stopped them after each restart too.

**Cause:** Members wrote a graph only after its replication, when a failed write is fatal. etcd stores up to two more copies.

**Fix:** Each status has the member's free bytes, and the leader refuses a graph that does not fit, counting those still in transit.
Only two members need the reserve of 64 MiB, so that one nearly full disk stops no small submit.

**Test:** `FreeSpaceTest` and `test_graph_that_does_not_fit_fails_only_its_submit`.

**Cost:** One `statvfs` per group commit. Some graphs that would just fit are refused. Quotas, members that share a file system, and
the etcd copies of a later full checkpoint are not counted.
