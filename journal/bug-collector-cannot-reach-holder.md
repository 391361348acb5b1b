# A job never ended if its collector could not reach a result's holder

**Found by.** Testers, which are models, on real processes at 722ee2e.

**Symptom.** With a closed data port on one worker, the job stayed in `collecting`: after a restart of that worker, after a
restart of the scheduler during the result's sync, and whenever the task took longer than the worker's first exclusion.

**Cause.** The scheduler never learned of a collector's failures. Only the policy's timer for a result's second copy exposed
the holder, and each of the three paths dropped that timer.

**Fix.** The collector reports each failed download, with the addresses and the time for which they have failed. After a fifth
of a lease, the core copies the result to a worker without such a failure. If peers cannot reach the holder either, it is
excluded, and the producer reruns. The reports repeat, so the core keeps no timer that a restart could drop.

Writing the tests showed two more faults:

- With a port that drops packets and a lease below about 7 s, the holder was never excluded. The receiver and its relays took
  turns, 5 s each, and each pair's period of failures expired meanwhile. A period now lasts while any peer fails with the source.
- A result of `rerun = "never"` was abandoned at its holder's fourth exclusion, although the holder was connected and had it.
  The job now waits, and the collector gets a turn at the end of each exclusion.

**Tests.** `ReachabilityTest` in `tests/unit/simulation`, `test_reachability.py::test_result_on_a_closed_port_is_recomputed_once`,
and `handoff_simulator faults --unreachable-worker`.

**Cost.** A collector whose own network fails causes needless copies. Each waits four times as long as the previous one, up to
13 leases, and from the fifth on a redundant one is evicted. If no reachable worker has space, or the result cannot be
recomputed and no peer reaches it, the [collector gives up](bug-client-waits-for-closed-port.md).

**Rejected.** A rerun as soon as the collector fails. A copy is cheaper, keeps the bytes, and needs the same space.
