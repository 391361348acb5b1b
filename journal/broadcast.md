# Broadcast shapes

## Problem

One object is read by every worker. Each should download it once, none should send more than 4 copies, and all should have
500 MB within 2.5 times one transfer, which is 12.5 s at 100 MB/s.

## Options

64 workers at 100 MB/s. Real runs are in namespaces on tmpfs, one run each at a load average of 80 to 110 on 32 cores, and
give the time until the last worker starts a reader. Simulated runs give the whole job, with 625 readers.

| Shape | 20 MB, s | 500 MB, s | Most copies sent | Simulated 20 MB, s | Simulated 500 MB, s |
|---|--:|--:|--:|--:|--:|
| No relay | 2.09 | | 9.0 | 2.02 | 34.4 |
| Binary tree | 0.64 | 13.7 | 2.0 | 0.72 | 11.7 |
| Chain (chosen for both sizes) | 0.88, 0.91 | 13.7 | 1.0 | 0.65 | 7.0 |
| Chain, one link at 10 MB/s | 2.22, with the slow worker | 11.4, without it | 1.0 | 0.66 | 7.2 |

The chain for 500 MB took 6.7 s when repeated on a less busy machine. One machine encrypts, decrypts and writes
32 GB in these runs; with 16 workers the chain takes 6.3 s. At 20 MB the real run favours the tree and the simulator the
chain, so the threshold of 300 kB per worker stayed.

## Failures and wrong guesses

- The simulated chain first took 15.6 s. That was the simulator: a child polled its relay every 200 ms, once per hop.
- With a slow link, the simulated job took 37 s although the other workers had long had the object. Stealing counted hot
  objects as free, so the attempt that waited for the slow download seemed about to start. It now counts the remaining bytes.

## The rules of 0.6.0

A worker downloads the inputs of ready tasks before prefetches. Each link carries a limited number of streams, and each
pair of workers a few of them, so that a receiver uses several sources. The source is the holder or relay that would
deliver soonest. A large object that many workers need therefore travels along a chain, and a small one along a tree. The
download after a slow relay moves to another source and takes the rest of the chain with it. A worker that has the
whole object takes over a download that the chain has not reached yet. The first receivers also form a [swarm](../docs/architecture.md#data-port).

A worker's requests are queued by source. A queue that waits for an object's only holder is woken when that holder ends an upload. Only
those that wait for disk space or could use another holder are also retried on a timer.
