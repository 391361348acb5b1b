# A blocked access file stopped the healthy members

**Found by:** A tester, which is a model, with delayed system calls on that file and one lost follower.

**Cause:** While a member was missing, the others read the file on their consensus thread. So did a worker on its event loop, and a
member that served a stored graph read that on the consensus thread too.

**Fix:** `AccessReloader` reads on a thread of its own, and its caller waits at most 20 ms. Graphs are read on another thread.

**Test:** `test_blocked_access_file_stops_no_member`, which blocks `open` with a lease.

**Cost:** One short-lived thread per read. After a slow read, new addresses apply 2 s later.
