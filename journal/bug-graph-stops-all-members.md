# A graph that did not fit stopped all three members

**Found by:** A tester, which is a model, with 120 MB on disks of 300 MiB. The repeated submit stopped them after each restart too.

**Cause:** Members wrote a graph only after its replication, when a failed write is fatal. etcd stores up to two more copies.

**Fix:** Each status has the member's free bytes, and the leader refuses a graph that does not fit, counting those still in transit.
Only two members need the reserve of 64 MiB, so that one nearly full disk stops no small submit.

**Test:** `FreeSpaceTest` and `test_graph_that_does_not_fit_fails_only_its_submit`.

**Cost:** One `statvfs` per group commit. Some graphs that would just fit are refused. Quotas, members that share a file system, and
the etcd copies of a later full checkpoint are not counted.

**What failed:** Another tester, also a model, found two flaws in that fix.

| Flaw | Fix | Test |
|---|---|---|
| Every member needed room for the copies, so one full follower refused all submits | One member has no veto while the other two are current and have room. Root on ext4 counts its reserved blocks, as a worker does | `test_one_member_with_a_full_disk_refuses_no_submit`. No test has a member on ext4 |
| Members on one file system each counted all its free bytes, and exited together | Each status has a hash of the boot id and the device number, and the needs of equal ones add up | `test_graph_that_does_not_fit_three_times_on_a_shared_file_system_fails_only_its_submit` |

A graph that fits only two members now stops the third. Three members on one file system need 192 MiB for any submit. Space that
is shared over NFS between machines, or between subvolumes, is still counted once for each member.
