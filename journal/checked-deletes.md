# Checked deletes

`delete_replica` trusted its callers, `Welcome` deleted by omission, and the invariants said nothing about promise 3. Only the
simulator's checker stood between a wrong caller and a lost object.

Each caller now states a reason, and `delete_replica` aborts unless it holds. The conditions share no code with `can_drop_replica`,
since a check that calls the rule that it checks cannot fail. The handshake checks each replica that it omits, and the invariants
require that a lost object for which something waits is being recovered.

| Found in 100,000 seeds of each policy | Fault |
|---|---|
| By the handshake's check | After a restart, a worker reported a cache copy and a rerun's durable copy of the same bytes. `Welcome` kept the first and deleted the second |
| By the invariant | A report that was held back committed on a worker that had meanwhile fallen silent. Its outputs were not recomputed until that worker was lost |

## A delete beside a loss report

The checker ignored every delete of a replica that the same turn reported as lost. It cannot see the order of events within a turn,
but it need not: after the report, the scheduler can name that replica only in a new `Fetch`. So only a delete that follows such a
`Fetch` is exempt.
