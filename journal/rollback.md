# Reruns that change bytes

## Problem

A lost output is remade by its producer, which may write other bytes. Consumers of the old bytes must then rerun, but
only as far as outputs keep changing, and no task may combine descendants of the old bytes with the new ones.

## Options

1. Reopen the direct consumers only, and continue when their outputs change. The final results are right, but meanwhile
   a task can read the new bytes together with a grandchild of the old ones. If it has `rerun = "never"`, the job then
   fails for no reason.
2. Reopen every committed descendant at once, as Spark reruns whole stages. Simple, but it reruns tasks whose inputs turn
   out unchanged, and fails the job at any `never` descendant.
3. **Chosen:** two flags, as in a build system with early cutoff. A direct consumer is *stale* (journaled) and reruns.
   Its committed descendants are *suspect* (derived): their outputs stay stored but are unavailable until every ancestor
   is current again.

A stale task with `rerun = "equivalent"` does roll back its consumers: its inputs changed, so its new bytes are not
equivalent to the old ones.

## Outputs that cannot be remade

A finished `never` task is in state *saving* until its outputs have two copies. No consumer sees them before that, and
its inputs stay referenced. If the worker is lost in between, the attempt counts as lost and the task runs again.
Uploads use the same state, with the submitter in the role of the producer.

## Attempts that never started

Queued attempts are retracted when another worker is idle or an input is lost. They give their number back, so
`attempt_count` counts commands that ran and `HANDOFF_ATTEMPT` has no gaps. This is safe because a task is reassigned
only after the worker's own report.
