# Idle connections without the secret lock peers out (open)

- **Found by:** A model, which read the listener's code. [tls-design.md](tls-design.md#peers-without-the-secret) had put the threshold at
  2,000 connections a second, which holds only with a `ulimit -n` of at least 4,096.
- **Symptom:** A worker has `ulimit -n 512`. Another program keeps 3,900 idle connections to its data port, and reopens each that is closed.
  A collector reports "no data for 5s", and has not delivered a result of 1 MiB after 25 s. Beside 100 connections, it takes under 1 s.
- **Cause:** A quarter of the descriptors may be handshakes, and none is evicted before 500 ms. So this listener accepts 256 connections a
  second, and a real peer waits in the kernel's backlog for longer than its timeout.
- **Test:** `idle_connections_lock_out_peers` in `tests/known_bugs`.
- **Why it is open:** No fix was tried. Before the handshake, a listener cannot tell these connections from a burst of real peers, which a
  shorter minimum age would evict. A firewall prevents it.
