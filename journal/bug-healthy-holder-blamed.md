# A healthy holder was excluded for the fault of one peer

**Found by.** Testers, which are models, on real processes.

**Symptom.** The holder became `unreachable`, its running tasks started again, and its outputs were recomputed.

| Trigger | Cause | Fix |
|---|---|---|
| One peer had no route to it, and the copy was needed only for reruns | A relay started only for a referenced object | It starts for every retained object |
| The relay took longer than 1.5 leases | Only a finished download counted as evidence | Progress counts too |
| The only peer could not open connections | Two workers give no evidence, and a tie counts against the source | After a repeated failure, each end reads from its own data port. A receiver that alone fails at this is suspected first |

**Tests.** `BrokenPairTest` in `tests/unit/scheduler/reachability_test.cc`.

**Cost.** Two probes of 128 KiB per lease while downloads fail. If the source is unreachable and only the receiver cannot reach
its own advertised address, the source is excluded after 17 leases instead of 2.

**What remains.** If exactly two workers each reach themselves and one cannot reach the other, a filter on the receiver's
outgoing connections and one on the source's incoming connections look the same from both. The source is suspected first. After
three suspensions of the receiver, the source is excluded in any case, because only a rerun on the receiver can finish the job.

A local error of `connect` would not settle it in general: an unroutable address that the source advertises also gives `ENETUNREACH`,
and a firewall's reject `EHOSTUNREACH`. Only a `prohibit` rule has an error of its own, and no rule was built for that.
`receiver_route_suspends_healthy_holder` shows the case.
