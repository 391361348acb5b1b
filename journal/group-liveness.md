# A group that answers whenever two members are healthy

An outside history check of 0.3.0 found no wrong result with three schedulers, but four ways to stop a campaign while a
majority was fine. The simulation had missed them because it only required a recovery after all faults had ended.

## What the simulation lacked

It now has hung disks and scheduler threads, buffered statuses, a mix of faults per seed, and two checks: a request is answered
within 5 s whenever two healthy members are connected, and a `follower` keeps up. On the old member, 144 of 204 seeds failed,
and 12 with the first check alone. Each of the four reported cases failed as a fixed sequence too.

The paused follower did not reproduce at first. The model had to be corrected twice: a resumed process may read its sockets
before its first tick, and an etcd leader without a majority steps down, so that an election precedes the next entry.

| Cause | Options | Chosen |
|---|---|---|
| A buffered status counted as fresh, and the member's own pause as the others' silence | Detect the pause from a gap between ticks, which misses a blocked link; or return the receiver's clock in each status | The second, and timeouts count ticks |
| A member left its generation after a timeout, which turned one fault into two | Never leave on a timeout, which leaves a wedged etcd for ever; or count only while all three are in contact and none is stalled | The second. That both others have left is proved by their statuses, without a timeout |
| etcd elected a member with a hung disk | Let any member start a term, which fails if etcd's leader reaches only one other; or transfer etcd's leadership | The second, with the rule that already served a member that is not current |
| The leader's disk hangs during its term | Always transfer, which would make a failover of each large submit on a slow disk; or only to a member with more contacts | The second. The two followers' syncs are a majority |
| The scheduler thread hangs | A timeout for a turn, which would abandon a long restore on each member in turn; or no timer and no CPU time for 1.5 s | The second. Followers now parse graphs on that thread, so it never waits for the parser. An endless loop needed [a further rule](bug-spinning-leader.md) |
| An election drops the pending entry, and the append waits for 5 s | End the term at each election; or only if nothing commits for 0.5 s | The second. The first was tried: etcd reports its leader before its Raft term, so some new terms ended at once |

The fixed member passed 2,100 further seeds. Each rule was then removed by itself:

| Removed | Failing seeds of 204 | Fixed sequences that fail |
|---|---|---|
| The timeout counts only while all are in contact | 4 | The paused follower |
| Detection of a hung disk | 43 | Both with a hung disk; `test_failover.py` fails too |
| Detection of a hung scheduler thread | 9 | The hung thread |
| A cut-off member is no `follower` | 128 | Two |
| The term ends after an election | 4 | The re-election |
| A term waits for a second reservation of its generation's number | 0 | The interrupted founding |
| The proof of a status's age | **0** | None: counting ticks already covers a pause. `member_test.cc` tests the rule |

On real processes, 56 random pairs of overlapping faults of 1 to 15 s (a stopped scheduler, etcd or both; a hung sync or
scheduler thread; blocked links; SIGKILL) were followed by a submit as soon as two members were healthy. The slowest took 2.1 s.
With a follower that had missed a submit of 72 MiB and had to fetch up to three such graphs through the tests' Python proxies,
six runs took 0.7 to 5.4 s.

Replacing etcd by an own Raft would have removed the version checks and the padding below. It was not tried, for the reason in
[consensus](consensus.md#the-implementation).

## The memory of etcd

Compacting the key's history frees etcd's database, but its Raft log keeps the last 5,000 entries in memory for slow
followers, and version 3.4 has no option for that. A full campaign sends about 280 MB through it, mostly in large entries.

Anonymous memory of the three etcd processes, with four full campaigns of instant tasks on one busy machine:

| Option | After a submit or job | Idle | CPU time of a follower's etcd |
|---|---|---|---|
| 0.3.0 | 168 to 1,613 MiB, rising | 1,100 to 1,247 MiB after 15 s; 783 to 1,176 after 135 s | 26 s |
| One empty entry per 16 KiB | 175 to 326 MiB | 186 to 200 MiB after 15 s; 67 to 74 after 180 s. Up to 88 MB of entries can remain | 46 s, with one job of 197 s |
| **5,500 empty entries after every 32 MiB, at 500 per second** | 71 to 374 MiB | 56 to 69 MiB after 15 s | 42 s |

Each also maps 75 to 88 MiB of files. One empty entry per 4 KiB kept the padding running at moderate load. Smaller chunks
alone would need several entries in flight. conda-forge's build needs `GODEBUG=madvdontneed=1`, because its Go 1.13 leaves freed
pages resident. The padding has one more cost: a joining member gets an etcd snapshot sooner, and with it the
[delay of 7 s](consensus.md#findings).

## Latency

Each entry was traced at 25,000 to 55,000 updates/s with a sync delay of 5 ms, on loopback, on a machine that others kept busy.

| Load average on 32 cores | Commit in etcd, median and p99 | Until durable on two members | Put to acknowledgement, p99 per 5 s |
|---|---|---|---|
| About 40 | 2.0 and 4.8 ms | 9.2 and 17.0 ms | 22 to 53 ms; 23 to 53 ms with one scheduler |
| About 80 | 2.6 and 13.3 ms | 12.8 and 26.0 ms | 33 to 309 ms |

So the group adds 2 to 3 ms to the median, and the long tail arises in the event loop. These changes gave nothing, and were dropped:

- Chunks of 32 KiB for snapshots. Their entries committed in 3.1 instead of 4.4 ms, and p99 did not fall.
- `GOMAXPROCS` of 2 or 4 for etcd.

The `latency` benchmark then gave a p99 of 31, 70, 33, 32, 29 ms with three schedulers, and 27 and 29 ms with one. These runs
were not traced.

A member writes a submitted graph on the thread that syncs its records, so those wait for that write. That is unchanged.

## The rules and constants of 0.6.0

| Part | Rule |
|---|---|
| Files | A record above 1 MiB spans several entries. Graphs and snapshots travel through the log in chunks of 256 KiB, beside the records. Every second, the leader discards the entries that all members have, ignoring one that has been silent for 10 s. etcd also keeps its last 5,000 Raft entries, so after every 32 MiB the leader pushes them out with empty ones |
| Term | etcd's leader starts a term with an entry, if its journal is current. It exits before it writes a record if the journal on its disk does not end at the position that it has synced. The term ends when another member is elected, or when no entry commits for 0.5 s after an election. Members announce their term to workers and clients, which connect to the highest |
| Contact | Each status returns the last time that its sender has seen of the receiver's clock. A member acts only on statuses that this proves to be under 1 s old, and its timeouts count ticks, which stop during a pause |
| Stalls | A member is stalled once a write has taken 1 s, or its scheduler thread has neither run its timer nor used CPU time for 1.5 s. In the event loop, CPU time counts only up to 15 s per turn. If etcd's leader is stalled or not current, it transfers the leadership to a member that can lead or has more contacts. A running term with a stalled disk continues while no member has more contacts. If etcd's leader has had no contact for 1 s, it tries to transfer the leadership to each other member in turn |
| Space | Members report their free bytes and an id of their file system. The leader refuses a graph before it replicates it if two members lack three times its size and 64 MiB, or if one lacks the former while another is not current. The needs of members with one id add up |
| Exit | A member fails if one step of its journal's writes takes 60 s. A watchdog thread ends the process 3 s after a failure, or after two minutes without a tick or a write |
| Reachability | Workers acknowledge each member's announcements, and the members exchange the counts. The leader asks etcd to transfer the leadership once a current member has reached more than twice as many workers for 2 s |
| Leaving | A member leaves its generation only if its etcd has exited, if both others have left, or if neither an entry nor a part of etcd's database arrives for 10 s (30 s if another member leads) although all three are in contact and none is stalled |
