# What limits small exports, listings and interrupted downloads

## Problem

10,000 tiny exports to MinIO took 22 s against 2.9 s with a collector. A worker that could not reach a URL for 5 s started its download again at byte 0.

## Small exports

For `storage_bench export-many` with 10,000 results, MinIO used 120 s of CPU time and the client 21 s, on a busy machine. One request at a time, 300 each:

| Request | Per export | MinIO's CPU time, ms |
|---|--:|--:|
| Writing the marker, the intent or the receipt | 3 | 1.5 |
| Listing records, manifests or occupants | 3 | 0.9 |
| Starting the upload, its part, and completing it | 3 | 0.8, 1.0, 1.8 |
| `HEAD` for the token | 1 | 1.6 |
| Listing the uploads | 1 | 0.9 |

Their sum of 13 ms is the whole cost, and no request dominates. Each closes a race of [the fencing](export-fencing.md). Concurrent exports of a
worker could share a listing of the manifests, for 7%. Dropping the `HEAD` would save 12%, but it also notices an object that was replaced or
aborted during its completion. Neither was built. A larger gain needs one marker, intent and receipt for many tasks, which is another format.

Listing ranges of keys in parallel [gains nothing on MinIO](results-at-a-url.md#concurrent-key-ranges). A resume already lists prefixes concurrently.

## Interrupted downloads

| Option | Result |
|---|---|
| Keep the partial file for the next attempt | Not built. That attempt may be on another worker, and the disk accounting knows no file without an attempt |
| Retry without a limit | The status would never name the outage, and no other worker would try |
| **Wait for as long as the download has run, up to five minutes** | Chosen. It is the rule of a client's transfers, and at most doubles the time lost to an outage that does not end |

A longer outage still restarts the file, and a directory restarts whole.
