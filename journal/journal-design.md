# The journal: what it syncs, and how it recognizes damage

## Problem

No message may leave before the records that it depends on are durable, and a disk completes 200 to 2,700 syncs per
second. The scheduler must also tell the torn tail of a power loss, which it cuts, from damage to acknowledged records,
which it must report. Its CPU budget is 50 microseconds per task, and one sync costs more than that.

## What existing systems do

From the project's survey of prior art; none of it was remeasured.

| System | Persistence | Lesson |
|---|---|---|
| HyperQueue | Job events, flushed every 30 s; no objects | A timed flush reruns finished tasks after a crash. One user's 4.2 GB journal had runs of zeros near its end and blocked startup |
| TaskVine, Ray, Dask, Spark | No replay of object metadata | A scheduler or owner that dies loses the work |
| HDFS, GFS | A namespace log and a checkpoint; locations come from node reports | Journal what exists and relearn where it is |
| LevelDB | Group commit; after a failed sync, all writes fail | The same rules apply here |
| etcd raft | The core returns records and messages, and the caller persists before it sends | The split between `src/scheduler` and `src/server` |

## Group commit against one sync per record

One turn of the event loop makes one record, and the journal thread writes all queued records with one sync. With
`--sync-each-record` every message that writes to the journal gets its own record and sync. Both were measured with the
full workload on 400 emulated workers and 5 ms added to each sync; docs/scheduler-scale.md has the current figures.

| Mode | Updates/s | Put to acknowledgement |
|---|---|---|
| One sync per message | 4,848 | 23 s at the median, because the queue never drains |
| Group commit | 218,000 to 310,000, limited by CPU | |

A message still carries 40 to 50 updates, because locations and reference counts are derived and never journaled. A
journal with one sync per update would reach 200 per second on this disk, by arithmetic.

## Making one sync cheap

A C loop of 2,000 commits of 1,500 bytes, on ext4 in a virtual machine that was idle (load average 0.2). Three rounds,
in microseconds per commit.

| File | Wall time | CPU time |
|---|---|---|
| Appended | 395, 295, 343 | 144, 120, 141 |
| `fallocate` | 326, 287, 304 | 118, 108, 120 |
| Zero-filled | 173, 208, 202 | 70, 82, 87 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 166, 181, 174 | 60, 61, 65 |
| **Zero-filled, `O_DIRECT`, `fdatasync`** | 127, 164, 185 | 48, 59, 66 |

`fallocate` gains little, presumably because each first write to an unwritten extent still changes metadata. Segments
therefore grow by writes of 1 MiB of zeros, as part of the group that crosses the end. That doubles the bytes written,
to about 200 MB for a full campaign.

The first version was buffered, because a gain of 20 microseconds did not seem worth aligned buffers. A profile of the
control workload then showed 31% of the scheduler's CPU time on the journal thread, with ext4's loops over a folio's
buffers among the top entries, so direct I/O was added (cbd8bc7). End to end its gain could not be seen: 84 and 96
microseconds per task before, 92 and 108 after, at a load average above 50 and with sync times that varied twofold
between runs. It stays on the strength of the loop above. Syncing less often gained far more; see
scheduler-throughput.md.

## Torn tail or damage

| Option | Flaw |
|---|---|
| Stop at the first bad record and cut | Silently drops acknowledged records after a flipped bit |
| Any valid record after a bad one is an error | The pages of one unsynced group persist in any order, so a plain power loss would block startup |
| A separate file with the synced length | A second write, and a second sync or a stale value, per commit |
| **Each record names the offset at which its group starts** | The last group stays ambiguous |

A valid record of a later group proves that the bad one had been synced. The ambiguity of the last group is closed by a
marker record after 100 ms of idleness or at a clean stop, and otherwise by the journal position that workers remember.
Only the chosen option was built; the others were rejected by argument.

Three details came from thinking through restarts:

- Records hold the tail of a task's stderr, which could contain a journal. A random salt per segment seeds the CRCs.
- The cut tail is truncated durably. Otherwise a new record of the same size would revive the stale one behind it.
- After SIGKILL the page cache can hold records that are not on disk. Recovery syncs the segment and drops its cached
  pages before it reads, so that it never builds on them.

## Snapshots

The loop copies the state, and another thread encodes and writes it. The copy of 2 million object rows was the longest
turn of a campaign, 78 to 90 ms of CPU time. With copy-on-write chunks of 256 rows (521ff6f) the longest turn was 28 ms,
and peak memory fell from 499 to 449 MiB. Building the snapshot by replaying the journal on another thread would need no
copy at all, but a second state in memory; it was not built.

Graphs are files of their own, synced before the job's record. A 100 MB graph inside the journal would delay every
heartbeat behind its write, and each snapshot would repeat it.
