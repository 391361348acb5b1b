# Workers never join a scheduler whose handshakes are overloaded

- **Found by:** `test_mass_restart.py` under TSan in CI. One of 1,000 emulated workers became active after 13 s, and the rest not within 120 s.
- **Cause:** A worker gives up a connection after 5 s and retries within 1 s. The listener answered the oldest connection first. Once its queue was
  longer than 5 s, it answered only peers that had left, while their retries kept the queue long. The emulator had the same fault on its side: each
  thread started 125 handshakes at once, and all of them timed out together.
- **Fix:** While 64 or more handshakes are open, the listener closes a connection that has waited for 3 s, without the cost of an answer. The emulator starts
  one connection per round of its handlers, the newest first. It does not limit the open ones, so it can still overload a scheduler.
- **Test:** `ListenerTest.AnswersNoOverdueHandshakeDuringAnOverload`.

A handshake costs the scheduler 3.3 ms under TSan and 0.6 ms without. By calculation, a scheduler with one handshake thread and a full backlog of 4,096
connections reaches that state at half of its usual speed.

The table shows 1,000 workers under TSan on a shared machine, with the slow programs on one core beside 16 busy loops. Each figure is one run.

| Slow | Before | After |
|---|---|---|
| The scheduler | None active after 46 s | All after 38 s |
| The scheduler and the emulator | None active after 46 s | All after 46 s |

The listener's change was not measured without the emulator's. The emulator has idle CPUs in the first row, so it starts all connections at once there.

| Option that was not built | Why not |
|---|---|
| A worker doubles its timeout or its backoff | Both must stay below a lease, or a restarted scheduler declares the worker lost |
| The listener skips connections that the peer has closed | The oldest open one is then about to time out, and does so during its handshake |
| The listener answers the newest first | It would have to accept without a bound, or evict unread peers for idle connections |
| Close overdue connections without counting them | After a pause of the scheduler, every client would need a second attempt |

With a sanitizer, the process test is cheaper: it has 30 outputs per task instead of 100, and cuts their `Hello` at 1,000 bytes instead of 2,000.

The full workload also passed under TSan with both fixes, on two cores beside two busy loops, in 162 s.
