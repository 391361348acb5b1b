# The simulator

## Problem

The promises must hold for every interleaving of faults, and a test on real processes samples a few per minute. Policies
for 400 workers and 8 hours cannot be compared on real machines either.

## Ground truth

A check that asks the scheduler agrees with the scheduler's bugs. Options, of which only the last was built:

1. Acknowledgements on the wire. A record can be durable although a crash lost its frames, so commits would be missed.
2. A second implementation of the scheduler. It would have to follow every policy change.
3. **Chosen:** decode the durable journal records, and demand a cause in the simulated world for each decision in them.
   A commit needs an attempt that really succeeded; a rerun needs an output that no healthy worker has; a failure needs
   failed attempts or a lost input. Replica locations are rebuilt from the messages. The checker knows no policy, so
   changes to placement need no change to it.

Each turn is checked when it becomes durable, so a crash needs no undo in the checker.

Wrong guesses in the checker, each of which flagged correct behaviour:

| Guess | Why it was wrong |
|---|---|
| Replicas can be tracked per machine | A machine with a new disk is a second worker, and the first stays live for 1.2 leases |
| Only frames that arrive matter | The scheduler changes its state when it decides, even if the connection is gone |
| A healthy worker's attempt is never discarded | A disk error or a crash can be reported long after the fault |
| The faulty end of a transfer can always be identified | Not with corruption in transit, nor with two blocked ports of three |
| A submit is never refused | Input files that exceed the connected disks are, as documented |

For a while the checker allowed one exception to promise 3: the scheduler dropped needed outputs when full disks had
stopped every task. That preemption was then removed, and the exception with it.

## Links

Max-min fair fluid flows need a global recomputation at each start and end. Instead each direction of a link is a FIFO
queue of chunks, and a transfer keeps two chunks in it. Sharing, relays and stalls follow without further code, and
`--chunk-size` trades accuracy for speed. One transfer, three from one source and three to one target are within 0.02 s
of 1, 3 and 3 s (`LinkTest`).

## Scenarios

Each seed uses a random subset of fault kinds and of job features, so that rare combinations are not drowned by common
ones. Uniform seeds had 0.7 reruns each and reached an endless rollback once in 100,000. A quarter of the seeds now have
one long nondeterministic job and extra disk losses, which gives 1.3 reruns per seed overall.

Each seed runs in a forked process, so an abort fails one seed and the rest go on. The price is system time: 5 of 23
CPU minutes for 100,000 seeds.

## Results

The 32-core machine was busy throughout, with a load average of 35 to 110.

| Run | Seeds | Failing |
|---|---|---|
| The first version of both state machines, with the checker's own errors | 6,000 | 206 |
| After most of the fixes of [simulator-bugs.md](simulator-bugs.md) | 100,000 | 34 |
| After the fix of the endless rollback | 100,000 | 0 |
| Under ASan and UBSan, at 58bd3be | 3,000 | 0 |
| At dc5086b, with new seeds: one bug, and two errors of the checker | 100,000 | 3 |
| At 103c28a, with new seeds: one more bug | 100,000 | 1 |
| At acd3ade, seeds 3,000,000 to 3,099,999 | 100,000 | 0 |
| On the later code, seeds 9,000,000 to 9,099,999: two bugs, and one open report | 100,000 | 3 |
| The same seeds after those two fixes | 100,000 | 1 |

The last run had 962 million steps, 630,134 faults and 131,255 reruns, and took 133 s on 10 cores. Of its jobs, 134,053
finished, 12,439 were cancelled and 13,763 failed for a legitimate cause, 672 of them on disks that were too small. Two
bugs appeared only after a run of 100,000 without a failure, so rarer ones probably remain.

## Speed of performance mode

The goal was about a minute for 200,000 tasks on 400 workers, and it is missed. The first version took 283 s, with 30% in
the worker's search for startable attempts, because the model reported progress for every chunk. It now reports every
200 ms, as the real data port does. What remains is spread out; the largest share, about a third, is lookups in the
ordered replica tables of 400 workers.

| Workload | Workers | `--chunk-size` | Wall time |
|---|---|---|---|
| joint, 1,346 tasks | 16 | 1 MiB | 0.3 s |
| 50,000 tasks | 100 | 4 MB | 35 to 48 s |
| 200,000 tasks | 400 | 8 MB | 205 s of CPU time |
| 200,000 tasks | 4,000 | 8 MB | 309 s of CPU time |
| 200,000 tasks of 20 to 500 MB, 8 simulated hours | 400 | 64 MB | 10 min |
