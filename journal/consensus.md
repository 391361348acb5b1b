# A replicated journal, and the choice of etcd

At 2% per machine and hour, one 8-hour campaign in seven loses the scheduler's machine, and its disk was the only record
of the job. [Architecture](../docs/architecture.md#a-group-of-schedulers) describes the design, and
[Scheduler scale](../docs/scheduler-scale.md#three-schedulers) has the current figures.

## The implementation

Only the first option was built. The others were judged from their properties, not measured.

| Option | For | Against |
|---|---|---|
| **etcd 3.4 as a child process** | Maintained, in Debian and conda-forge; has learners, pre-vote and leadership transfer | A second program, [its memory](group-liveness.md#the-memory-of-etcd), and a local hop for each entry |
| Debian's libraft 0.15, linked in | One program | Its upstream is unmaintained, and its fork has since fixed bugs that fault tests found |
| Our own Raft | Could use the journal as its log | Elections and membership changes are where such code fails, and they are not this product's idea |

The client is 200 lines on nghttp2, for eight calls over a Unix socket. gRPC's C++ library would have added its whole
runtime to a static program that every worker gets.

## What Raft does not give

Raft assumes that a disk never forgets. Take a record on members A and B. If A is lost and B returns from a backup, B and C
are a majority that lacks the record, and nothing on B's disk shows that. So no etcd process here ever reads the files of an
earlier one. A restarted member is removed and added as a learner, which needs both others. If that is impossible, all three
compare their journals and start a new etcd cluster. The price is that two restarts at once pause the work until all three
members run.

etcd's files are then never needed after a crash, so it runs without syncs, and each member syncs committed entries to a
journal of the single scheduler's format. That leaves one sync on the path of a record, and makes the conversion of a single
scheduler and the recovery from one survivor cases of the ordinary comparison.

Two proposals of the design were replaced:

| Proposal | Built | Why |
|---|---|---|
| A timed leader lease for heartbeats | Every frame waits for a later commit | It needs no bound on clocks or pauses. Heartbeats share one entry per 40 ms |
| Copy graphs and snapshots outside consensus | Chunks in the log | One order for records and files, and no second transfer protocol. It costs etcd's memory, and a submit of the full campaign (72 MiB) took 4.8 and 6.2 s between real machines |

## Findings

- **Tasks froze at a failover although no lease lapsed.** A worker dropped its lease until the cleanup after `Welcome` was
  complete, and one pending delete sufficed. Running tasks now keep the previous lease.
- **A scheduler that had left its group lost the comparison** to the former members, because its journal has no generation.
  Such a journal is now compared by position.
- **A member sometimes needs 7 s instead of 0.8 s to join.** etcd's log shows that its first proposal times out after 6.5 s
  when a snapshot is installed meanwhile, and etcd serves no client before that. The leader is not affected, so this stays.
- **The first failover of the full campaign on real machines took 5.2 s:** 1.1 s for the election, 0.3 s for the replay, 3.0 s
  to parse two graphs and plan and derive the live job, and 0.8 s for the handshakes. Followers now parse and plan each graph
  when it arrives, and the same fault took 3.4 s. Six failovers on one busy machine went from 2.0-3.9 s to 1.4-2.4 s.
- **The policies, not the log, limit the throughput.** With those of 0.2.0, three members on real machines made 369,000
  updates/s, and p99 at 42,000/s was 20 to 23 ms. With the first version of the cost-based ones (`11f37b4`) and the same
  log, the figures were 113,000 and 47 to 245 ms.
- The leader and its etcd together rose to 1.7 GiB within four full campaigns, and stayed there for 16 more.

## A generation number that was used twice

Up to 0.3.0, a founder with the newest journal stored the new number at once, and the others only with their checkpoint.
A alone stores (2, 100), and all crash. A returns empty, and B and C, at (1, 95), found generation 2 again and acknowledge up
to 97. Then A's earlier disk returns and wins the comparison. The simulation had missed it because it kept one backup per
member, never returned a lost disk, and rarely cut the power during a founding. With those three changes and a check of the
stored numbers, 6 of 200 seeds failed. `scenarios_test.cc` plays the sequence, and lost acknowledged records on all three seeds.

| Option | Problem |
|---|---|
| Add the generation's random id to the version | It tells the two apart, but not which is later |
| Store the number with the first committed entry | etcd commits in memory, so one disk can still be the only one that has it |
| Let a majority of equal versions win | One of the two journals with an acknowledged record may be the replaced one |
| **Reserve the number on two disks before the first entry** | Chosen. It costs one more small file per founding |

## Do the checks fail?

`group_test` passed 3,000 further seeds, with 29,109 terms in 17,001 generations. Five bugs were planted:

| Bug | Failing seeds of 40 | First |
|---|---|---|
| A record is durable after one sync | 13 | 4 |
| The comparison ignores the third journal | 6 | 0 |
| A frame leaves without a later commit | 24; `test_failover.py` fails too | 0 |
| A full checkpoint has no graphs | 37 | 0 |
| The comparison accepts a status from before the last member began to wait | **0**, so `member_test.cc` now tests that rule | |

## The history checker

The two runs on real machines had three members, a client and 16 one-core workers, for about 310 s each. In both, the leader was
killed and returned with its own, an old and an empty disk; members were paused and cut off in one and in both directions;
and all three lost power three times, once with an old and once with an empty disk on return. The second run added a split
into three sides, slow disks with packet loss, and a worker's power loss during a failover.

| Run | Changes of term | Jobs | Attempts | Finished tasks rerun | Answers of single members | Violations |
|---|---|---|---|---|---|---|
| Real machines, `9b54bf9` | 11 | 968 | 10,849 | 0 | 1,158 | 0 |
| Real machines, `11f37b4` | 15 | 904 | 9,485 | 2, for the lost worker | 952 | 0 |
| `chaos.py --schedulers 3`, 300 s, with 112 worker faults | 33 faults of the leader | 105 | 2,872 | 201 | 1,046 | 0 |

On real machines, 10 and 11 jobs failed as they should, because they resumed a nondeterministic task.

## A leader that reaches no worker

At first only the links between the members decided who leads. A leader that lost its route to the workers stayed the leader,
and every task froze although another member could have run the job.

| Option | Problem |
|---|---|
| Resign when no worker is connected | An idle cluster would change its leader forever, and the successor may be no better |
| Resign when the scheduler declares its workers lost | Too late: the loss is journaled, and outputs are recomputed |
| **Compare the members' worker counts** | Chosen. Workers already watch all three members, so they only have to acknowledge each status |

The leader asks etcd to transfer the leadership once a current follower has reached more than twice as many workers for 2 s.
Safety does not depend on the rule, because it is an ordinary change of term. In `test_failover.py`, with either direction
of the link blocked, the successor led 59 and 99 ms after the request. With the 2.5 s for which an acknowledgement counts,
that is under 5 s, half of the default lease.

## Figures of 0.3.0 that were not measured again

The table is of an earlier build of 0.3.0. "Network" is three virtual machines with a round trip of 2 ms or more.

| Where | Measure | Goal | Result |
|---|---|---|---|
| Network | Time without an assignment when the leader's machine is destroyed at 67% | 5 s | 3.4 s |
| Network | Updates/s over the whole job | 150,000 | **113,000** |
| Network | `handoff submit` | | 7 to 8 s |
| Local | The leader's state directory after each of 20 jobs | Flat | 313 to 611 MiB; 424 after the first and 384 after the last |

With 16 real workers and members of one core, the joint workload took 34.3, 34.1, 27.1 and 30.5 s with three schedulers,
and 38.1, 30.0, 26.5 and 28.9 s with one, alternating on four seeds. The totals differ by 2%, against a goal of 3%, which is
less than the runs vary.
