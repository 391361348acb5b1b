# Fencing exports, and finding their receipts

## Problem

Workers write results themselves. One that was paused or cut off may continue after another worker, or another job, has
written a newer result to the same key. Nothing but the storage is common to them.

## Fencing

The race has three exports of one key, with random delays. The highest writes the bytes that the key had at first.

| Option | Wrong bytes at the end |
|---|---|
| `If-Match` with the ETag, and the sequence in the metadata (prototype of 0.5.0) | MinIO: 276 of 1,000. Equal bytes have an equal ETag, so the stale condition holds again |
| Every write is a multipart upload, which the successor aborts (prototype of 0.5.0) | MinIO: 0 of 1,000. SeaweedFS: 2 of 1,000 |
| The same, and the successor waits for 250 ms (prototype of 0.5.0) | SeaweedFS: 0 of 3,000 |
| The implementation, without the wait | MinIO: 0 of 1,000. SeaweedFS: 1 of 1,000, and in 6 more the highest export reported an outage |
| The implementation, with 250 ms | MinIO and SeaweedFS: 0 of 1,000 each |
| The implementation for `file://`, which never waits | 0 of 2,000 |

Both servers acknowledge the abort of an upload that they are completing, so the wait stays. It is one lease.
`HANDOFF_RACE_TRIALS=1000 HANDOFF_RACE_LEASE_MS=0 build/storage_test --gtest_filter='*Racing*'` repeats the race.

Random delays rarely hit a window of one request. So another test pauses an export before each of its requests or
renames in turn, and runs the successor meanwhile. Without the abort, 6 of the 8 fencing tests on MinIO and `file://` fail.

Publishing a result is not the only step that can do damage:

| Step of a paused export | Damage | Rule |
|---|---|---|
| Moving an occupant aside in S3 | Deletes the successor's result | It is only copied. The completion replaces it |
| That copy | Overwrote the backup of the user's edit with the successor's result. The pausing test found this | The copy is a multipart upload whose completion has `If-None-Match` |
| Moving an occupant aside in a file system | Moves the successor's result | It is renamed into the export's staging directory first, which the successor has removed |
| Deleting the surplus keys of a directory | Deletes keys of the successor | No abort covers this. Each batch follows a check of the fence within half a lease |
| Reading the version for the receipt | Pairs the successor's version with its own checksum | In S3 the object has a random token. In a file system, the export must remove its staging directory itself afterwards |

Renaming the staging directory would be simpler than emptying it, but an NFS client reaches it through its handle under
any name. NFS itself was not tested.

Journaling the upload ids in the scheduler would save the intent and two listings within one job. It was not built: the next job, perhaps on
another cluster, needs the intents anyway.

## Stalled clients

A submit removed an outdated summary with a plain read, write and delete between its two epochs. Stalled before the delete, it removed the
summary of a job that had finished meanwhile.

| Option | Result |
|---|---|
| Check the epoch just before the delete | Not built. The stall can follow the check |
| A conditional delete | Not built. Equal bytes have an equal ETag, and `unlink` has no condition |
| Let the job's first export remove it | Not built. It needs a scheduler change, and until a worker exists the old summary stays beside a submitted job |
| **The client runs the export procedure with absent results** | Chosen. It has the staging directory and the half lease of every other export. It writes no receipt, which a replay would take for a result |

The rule is now that a client writes only objects named after its own epoch, deletes only records of lower epochs, and changes a result only
by an export. Reading every client write against it found four more holes:

| Hole | Fix |
|---|---|
| A submit aborted lower exports only if the last job's receipts were outstanding, so it would have missed a stalled client's intent | It always does. That costs up to four more listings per update |
| A successor waited for a lease only if the aborted intent had uploads. An export of absent results has none, and still deletes keys; this held for workers too | It waits after any intent in S3 |
| `definitions` was read, extended and written back, so a stalled client dropped later lines. Only the explanations of a resume suffered | One object per epoch |
| A collector of another cluster went on writing after its directory had become a `file://` URL. It replaced the newer result, and exited with 0 | It looks for an epoch under the metadata lock before each delivery, and a submit takes that lock once after its first epoch |

`handoff-wdl` writes the `outputs.json` of a results directory itself, after its job has released its claim. So a stalled one could replace that of a
later run. It now holds a `flock` from before it removes the file until it has written it, and a second command is refused.

A stalled client can still abort a later export's upload through a marker's paths. That export is ordered again, so it costs only time.

## Uploads that no intent names

An upload starts before the intent that names it. In a job with 120 results and five killed or paused workers, 2 to 7 uploads were left
after the job had finished, and 7 to 15 with a proxy that also lost replies. So an export ends by listing the uploads of each of its keys. If
it finds any, it waits for one lease and aborts them, unless a successor has appeared. That costs an eleventh request per small result,
and left none in the same four runs. Writing the marker first would show a dead predecessor with one request per task, but not a lost reply.
It is written first too, for [cancelled jobs](bucket-history.md).

The release's promise check found that this listing missed the keys that only an aborted predecessor had written, as when a rerun omits an
optional result. It now covers those keys too. For the same reason, an S3 export keeps its marker after any failure, not only after an interruption.

## A worker that sees another location

With `file://` results and one of two workers without the mount, a job finished with "8/8 results" while four of them were on that worker's own
disk: the export had created the missing directories. A `never` output counted as stored in the same way. And after the location was deleted
during a job, the epochs started again, so the next submit was superseded by the old job's records.

An export already lists the manifests, so it now requires that of its own epoch, with no further request. A store has no manifest. Requiring
only its directory would miss a store that is the mount point itself, or a node-local `/scratch`, so the submit creates a marker in it. Deletions
need it too, because such a worker reported a prefix as deleted that it had never seen. After a user has removed the store, they are therefore
repeated until it exists again, as for a deleted bucket.

## Receipts

A resume needs the receipt of every task. `storage_bench export-many` wrote 100,000 results as 32 workers, and
`storage_bench resume` read them three times. The data was on tmpfs, and the load average of the 32 cores was 35 to 100.

| Step | MinIO, s | `file://`, s |
|---|---|---|
| Receipts: list all records in 16 ranges, and take their contents from bundles | 8.5 to 14.4 | 1.5 to 1.8 |
| **Receipts: list only the markers of those that no bundle has** | 1.5 to 1.8 | 0.5 to 0.6 |
| Versions of the results | 8.3 to 8.9 | 0.1 to 0.2 |

One GET per receipt was not tried. The first design also had to delete 100,000 records afterwards, and rewrote each bundle as it grew. The
markers cost one more PUT per result. With them a bundle is the only way to its receipts, so it is immutable: a delayed
rewrite could drop some.

The guess that concurrent listings would be faster on MinIO was wrong. One listing of the results took 6.9 s, and 4 to
32 concurrent ones 6.2 to 7.5 s, in one series. MinIO serializes the listings of a drive that it does not know to be an SSD.
`rclone size --fast-list` needed 7.9 to 9.0 s beside our 8.3 to 8.5. So on that server a resume of 100,000 results misses its goal of 5 s. The
concurrent listings stay for servers with a long round trip, where 100 pages in a row would take seconds. They are split by prefix and not by
ranges of keys, so they depend on no order.
