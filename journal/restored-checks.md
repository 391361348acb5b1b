# Checks that had become weaker than a promise

A model listed these from the history of the tests.

| Check | Weakness | Now |
|---|---|---|
| The stall watchdog, in five fault tests | Its pause extends the product's timeouts, so a run with one could miss a bug and still pass | Such a run is repeated, up to three runs, and the test is then skipped. A failure is final. With injected stalls, a test passed in its second run after one, was skipped after three, and was not repeated after a failure |
| 90 s for two CPU-bound jobs | It excluded all waits for a CPU | It is wall time again without a sanitizer. With one it still excludes them, because the original bound failed under TSan on a loaded machine |
| 5 s for a request in the group simulation | A forced election restarted it | It does not. Seeds 0 to 159 pass |
| `WorkersWithHalfTheLinkRateReceiveLess` | An easier workload | `ProducersWithHalfTheLinkRateReceiveLess` has the original workload and limit, as an expected failure. It concerns speed only, and the planner is unchanged |

The late-worker and older-journal tests must still release a link within 3.6 s of a scheduler's start. The watchdog covers a stall of
the test's process; a stall of the worker alone fails them, because the worker is then really too late. That window was
[later widened](intermittent-tests.md#the-last-three).

## Seed 21010032

With `--hold` at `96abba3`, the checker reported a task that was not adopted although it "stores no output". That was the checker's error.
The worker's `Hello` and the takeover share a turn, and the `Hello` lists the task's output, object 78 of the held job with 2,098,694
bytes. The checker listed a `Hello`'s replicas only at the `Welcome`, after the turn's records. In a copy of that commit whose checker also
counts the pending inventory, the seed passes, including the check that the omitted outputs do not fit.

## The unreviewed commits

The review of `7f3acb2` found [another copy that uses up a hint](bug-input-copy-takes-space-of-hint.md). `1f3e01b` took any worker that is no
source for one that is reconnecting, also a dead one, so a takeover could adopt an irreplaceable output with one copy.
