# Idle connections without the secret lock peers out

- **Found by:** A model, which read the listener's code. [tls-design.md](tls-design.md#peers-without-the-secret) had put the threshold at
  2,000 connections a second, which holds only with a `ulimit -n` of at least 4,096.
- **Symptom:** A worker has `ulimit -n 512`. Another program keeps 3,900 idle connections to its data port, and reopens each that is closed.
  A collector reports "no data for 5s", and has not delivered a result of 1 MiB after 25 s. Beside 100 connections, it takes under 1 s.
- **Cause:** A quarter of the descriptors may be handshakes, and none is evicted before 500 ms. So this listener accepts 256 connections a
  second, and a real peer waits in the kernel's backlog for longer than its timeout.
- **Fix:** The 500 ms count from the TCP handshake, which the kernel reports, instead of from the accept. A connection that has waited that long in the
  backlog is read once, and can then be evicted. A real peer has sent its first message by then, and [an answered one stays](io-threads.md#the-listener-evicted-its-own-work).
  The case above now takes under 2 s.
- **Test:** `ListenerTest.IdleConnectionsInTheBacklogLockOutNoPeer`.
- **Cost:** One system call per connection. More connections than the kernel's backlog holds, 4,096 by default, still make it drop the first packets
  of real peers, which then retry.
