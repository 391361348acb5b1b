# Location tracking

## Problem

The scheduler must know the holders of 2 million objects, at 30,000 updates per second, through lost connections and
its own restarts. A ghost replica sends tasks to a worker that lacks the file, and a forgotten one leaks.

## What existing systems do

HyperQueue, TaskVine and Dask keep locations in the central process's memory and lose them on a restart. HyperQueue
scans every object when a worker dies. Ray keeps them at the owner. HDFS and GFS journal what exists and learn where it
is from node reports, holding repairs until the reports are in. We follow HDFS, with the two-way index of TaskVine and
Dask.

## Decisions

These were made on paper, without building the alternatives.

- **Locations are not journaled.** Each connect carries the inventory, and `Welcome` lists what to keep. One handshake
  serves a first start, a reconnect, a restarted worker and a restarted scheduler.
- **Two indexes.** An object has a small vector of holders, and a worker has a hash map of replicas. Losing a worker
  costs time in proportion to its replicas.
- **A replica is named by attempt and selected by checksum.** Naming by checksum alone looked simpler, since a rerun
  with the same bytes would merge with the old replica. It has a race: the scheduler deletes the old replica while the
  rerun's report is in flight, the worker deletes the merged file, and the scheduler then lists a ghost. With the attempt
  in the name the two files are distinct. Inputs and downloads ask for a checksum, so old replicas with unchanged bytes
  stay usable without aliases.
- **Every download has a `fetch_id`.** Otherwise the sequence fetch, delete, fetch accepts the first arrival report for
  the second fetch (TaskVine issue 4152).
- **Every reported replica is synced.** A `durable` flag per replica was the plan. It would forbid evicting a producer's
  copy after a transfer, which is the main way to make room. Disks are 10 times faster than links, and a local attempt
  may start before the sync, so the flag bought nothing.
- **One decision maker for eviction.** A replica leaves the directory at the moment its delete is decided, so two
  evictions cannot each count on the other's copy (Dask issue 5265).
- **The digest is a sum of hashes, sent in message order.** The worker compares it at the same point of the stream, so
  no snapshot of the lists is needed. A mismatch closes the connection, and the handshake repairs it.
