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
| One connection per peer with multiplexed streams, on one thread | **Chosen** for 0.1.0. The last two sections describe what changed in 0.3.0. |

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

## Threads

In 0.2.0 one thread did the sockets, TLS and file I/O. On 8-core virtual machines it also took the page faults of the page
cache, at 0.23 to 0.31 GB/s, and one blocked disk call paused every stream.

| Option | Assessment |
|---|---|
| One event loop per CPU, with file I/O in the loops | Not built. It scales, but a blocked call still stalls that loop's streams |
| Every read and write on a pool | Not built. Each cached byte would be copied once more, and a small object would wait for a thread |
| `preadv2` with `RWF_NOWAIT` in the loop, and a pool after `EAGAIN` | Not built. It starts readahead, which fills the cache that `O_DIRECT` should bypass |
| `openat2` with `RESOLVE_CACHED` and `mincore` in the loop; a pool for all writes and for uncached reads | **Chosen** |

A receiver that buffers needs flow control per stream. The first version sent credits, as HTTP/2 does. Requests for ranges
replaced them, except for pushes, because ranges can also use several connections and sources.

`transfer_bench chain` on 16 idle cores, with TLS, into the page cache of ext4. The versions alternated. MB/s:

| Objects | 0.2.0 | 8 network threads per port |
|---|---|---|
| 16 of 200 MB | 929, 1,021, 998 | 2,089, 2,694, 2,957 |
| 400 of 6 MB | 937, 969, 1,007 | 2,843, 2,915, 2,785 |
| One of 1 GB | 1,042, 1,015, 955 | 2,319, 2,121, 2,072 |
| 8 of 100 MB, both ports on one core | 589, 613, 588 | **494, 481, 447** |

One object is probably limited by the one thread that writes and hashes it. The last row is a loss, although the cipher became
cheaper. We think that the cause is the CPU cache: the sender fills 32 socket buffers before the receiver runs, and the
receiver copies each byte once more. It does not show between one-core machines, where the port's threads took 2.2 to 2.7 s
per worker on joint against 2.8 to 3.1 s, and 3.4 s against 4.4 s on shuffle.

## Connections and sources

Plain TCP between 8-core test machines, in MB/s received per machine, from two clusters:

| Peers x connections | Slow pairs, about half of all | Other pairs |
|---|---|---|
| 1 x 1 | 39 to 124 | 144 to 240 |
| 1 x 4 | 39 to 163 | 219 to 443 |
| 1 x 16 | 60 to 111 | 241 to 306 |
| 7 x 1, all pairs at once | 262 to 432 | |

So an object of over 8 MiB takes four connections. On one-core machines that made no measurable difference: joint took 28.0
and 24.7 s with one connection, and 24.8 to 29.9 s with four.

More connections do not make a slow pair fast, and a chain of relays runs at the rate of its slowest pair. The 500 MB panel
of fleet reached the 7 other workers in 7.9 to 10.8 s. With offers of further sources it took 3.7 to 4.4 s in one run and
3.6 to 6.3 s in another.

| Option | Assessment |
|---|---|
| Every receiver may also use the origin | Not built. By our estimate the origin's link would be shared about 4.5 ways, which is no faster than the slow pair |
| A list of sources in `Fetch` | Not built. The first receivers would know none of the later ones |
| The scheduler answers a progress report with the holders that are ahead, if the download lags behind its source | **Chosen.** It needs no state, and costs nothing for small or fast downloads |

The simulator ignores the offers, so it overestimates a broadcast over slow pairs.

## One connection per thread

We suspected four connections on one thread of the loss on one core that "Threads" shows. A thread now has at most one connection to a peer.
8 objects of 100 MB with both ports on one core, in MB/s:

| Machine | 0.2.0 | Four connections | One |
|---|---|---|---|
| One core of 32, busy | | 468, 522, 611 | 606, 610, 506 |
| Four idle one-core machines, each the median of 4 runs | 634, 238, 372, 432 | 727, 291, 450, 492 | 749, 293, 509, 469 |

So the explanation is not proven: the loss did not appear on the idle machines, and the gain there is within the noise. Between
machines, one connection receives 24,000 instead of 29,000 packets per GB, with no measurable change in busy time. It was kept
because it is simpler.

## The order of downloads from one source

On fleet, a slow pair can hold five downloads for 30 s, which then end together. Giving the oldest one most of the window did not
help: 57, 61, 58, 66 and 54 s against 45, 66, 45, 76 and 48 s, with seeds 1 to 5 on 8 machines with 8 cores. It was removed. In one
run the last 20 of 65 s waited for one pair of machines, while the other links were idle.

In 0.6.0, a worker has 12 disk threads, and 2 more per network thread. They write the blocks of each replica in order. Network threads read only cached pages.
