# Scatters and gates that tasks decide

## Problem

A pipeline splits a sample by its read count, or drops it after a quality check. The graph is fixed at the submit, because
reference counts, fingerprints and admission all need every consumer of an output.

## Options

The figures in this table were made on prototypes of 0.5.0.

| Option | Result |
|---|---|
| Append segments to a running job | About 1,700 lines, and 0.25 s of the event loop per extension at 200,000 tasks. A client has to stay attached |
| One job per round, through `hold_on_failure` | Each round is a barrier for all samples, and held outputs can be evicted |
| **An upper bound for each width, and absence as a value** | Chosen. Resume, takeover and failover need no new concept |

## Decisions

- **An absent output is a committed object without a replica.** So rollback, holds and digests compare it like any other content.
- **A skip is decided from a worklist**, once all inputs are available. Deciding at the first absent input would be earlier, but a producer that fails
  afterwards would leave a skipped task where a failed one belongs. The worklist also bounds the work of one turn, when one gate skips thousands of tasks.
- **The graph stores the entries of `inputs` separately**, as skip conditions. The input list is sorted and has no duplicates, and two entries may match
  the same output, so it cannot say which entry is empty. Only entries whose outputs may all be absent are stored, and only those enter the fingerprint.
- **`rerun = "equivalent"` covers bytes, not presence.** A rerun with another set of outputs rolls back the consumers of every output that is or was present. That includes
  outputs with unchanged bytes, whose consumers may have read those of a still earlier attempt. For a resume, a second digest covers only presence.
- **The skip of a task with `rerun = "never"` is final.** Its consumers have seen the absence, just as they would have seen its bytes.
- **An ended job keeps one bit per object**, because its object rows are dropped and `explain` still has to name the absent output.

## What the tests found

The core allowed the deletion of superseded replicas only while an attempt of their producer was assigned. A task that had run and is skipped
after a rollback has no attempt, so the check aborted in 3 of the first 200 seeds with holds and exports. The first 600 seeds without them had not reached that case.

A planted bug that lets an equivalent rerun change the width survived 600 seeds, because presence was rarely random. Now it is random for half of the
tasks with optional outputs, and seed 76 catches the bug.

Not prefetching for a task that may be skipped also lost the prefetches of one that then passed its gate: 71.5 s instead of under 65 s in
a simulated job. The policy now requests them when the gate's output appears.

With a results URL, a resume repeated a sample whose width had changed in a rerun. The receipt of a chunk that was absent in both attempts had the split's old digest. Any result
that a rerun leaves alone has that problem, so exporting the absent ones again would have fixed only one case, and exporting all would need bytes that are deleted by then.
The client now takes the last receipts of a finished job as current, which is how a collector renews the records of a results directory.

## What a skipped task costs

A profile of `measure_scheduler.py skips --task-ms 0 --scale 0.25` on a busy machine gave this CPU time per task of the larger job.

| Part | Time | Its largest item |
|---|--:|---|
| The client compiles the job | 1.7–2.1 µs | About a third is the hash table from axis values to tasks |
| The scheduler parses and plans it | 1.3 µs | A fifth is the clearing of new pages |
| The event loop, per skip | 3.3–3.8 µs | No function has over 4% of the loop |

An instant emulated task costs the loop about 21 µs, and stands beside nine skipped ones. A ratio of 1.2 would so leave under 1 µs for all three parts, which no
local change reaches, and none was made. It needs a graph that keeps the chunks of a step as a range until they exist, which was not built.
