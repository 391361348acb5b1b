# The data port

## Problem

A worker serves replicas, downloads them, and relays those that are still arriving, in chains of up to 400 workers. It
has one core. Heartbeats must not wait for bulk data, and a relay that waits must neither look dead nor block other
requests: two workers that relay to each other would deadlock.

## Options

| Option | Assessment |
|---|---|
| A connection and a thread per transfer | Not built. The simplest, but each concurrent transfer needs a handshake (about 0.4 ms of CPU at the listener, and two round trips) or a pool per peer. |
| Pipelined requests answered in order | Not built. One waiting relay blocks everything behind it. |
| One connection per peer with multiplexed streams, on one thread | **Chosen.** |

Streams need no flow control of their own, because a receiver writes every chunk to its file at once. The page cache is
the relay's buffer, so a slow child does not slow its parent and memory does not depend on object size.

- A stream that can send keeps its turn for 1 MiB. Small objects leave one after another, and a large one delays them by
  little. A waiting stream takes no turn.
- A sender looks the replica up and opens its file for every batch of 256 KiB. No stream holds a descriptor, so a
  stalled reader cannot keep a deleted replica on the disk.
- Silence is measured per connection, in timer ticks instead of clock time, so a receiver's own stall does not count
  against the source. The source sends keep-alives while it has open streams.
- A relay ends its children's streams only after it has verified the replica. If the checksum differs, they all report
  corruption and start again at offset 0.
- The pool keeps 256 idle connections. A request on one that turns out to be closed is repeated once on a new one.

## Measurements

`transfer_bench chain`, over loopback in one process, on a 32-core machine with a load average of 42 to 45. Three runs
each, except the last.

| Case | Result |
|---|---|
| 6 MB objects, 64 KiB chunks, one core | 2.62, 2.72, 2.58 CPU s per GB for both ends |
| The same with 256 KiB chunks | 2.35, 2.67, 2.64 |
| 10,000 objects of 6 KB, one core | 1.21, 1.28, 1.06 s |
| 1 byte through 400 hops, including the 400 handshakes | 0.43, 0.34, 0.31 s |
| 20 MB through 1 hop | 0.042, 0.037, 0.040 s |
| 20 MB through 64 hops | 0.54, 0.52, 0.54 s |
| One object of 4.5 GB | 8.0 s, peak RSS 11 MiB for both ends |

We expected larger chunks to save CPU through fewer file writes. The difference is within the noise, so chunks are
64 KiB: a relay forwards whole chunks, and each hop adds one chunk's time on the link (0.65 ms at 100 MB/s).

The 64-hop chain took 13 times as long as one hop, against 64 times for store-and-forward. It needs 3.8 CPU s on a
machine without idle cores, so it does not show the latency of real links. Those were not measured here.

## Limit

File reads and writes run on the port's thread. A disk call that blocks for the whole silence timeout (5 s) makes the
worker look unreachable to the peers that download from it, and they resume from another source.
