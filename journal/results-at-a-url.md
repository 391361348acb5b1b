# Resuming from a URL

**Problem.** With `--results URL` the workers write the results, and no client is present to keep the manifest. S3 has no append
and no lock. The rules that decide whether a result is current took many fixes, and must not exist twice.

**Design.** The plan of a resume sees a `ResultStore`: the manifest's lines, the version of each result, and a comparison of
contents. A directory and a URL implement it. For a URL, the next client turns the workers' receipts into the lines that a collector
would have written, with the same `DigestTracker`.

| Question | Options | Choice |
|---|---|---|
| When is the manifest of an epoch written? It must exist before the receipts are listed, to stop earlier exports, and it must contain them | Plan first, create the epoch, list again and repeat after a difference; or two epochs per update | Two. The first is empty and fences. The second has the lines, and fails if another client has fenced meanwhile, so it also excludes concurrent submits |
| What does an epoch contain? | The whole manifest, or only its new lines | The new lines. An unchanged resume would otherwise upload 17 MB per 100,000 results. The cost is one request per epoch, and that none may be deleted |
| Who replays the receipts? | Only the next submit, or also `run` at its end | Both. With `--local`, only that `run` learns which tasks failed to reproduce their outputs |
| Do jobs share a URL, as they can share a directory? | An epoch per set of paths, or one live job | One. Another prefix costs nothing |
| How is a live job of another cluster noticed? | A heartbeat object, a flag for the takeover, or not at all | Not at all. A scheduler that ended with its allocation looks the same, and is the common case. The later submit wins, and the earlier job fails without writing |

A check's receipt counts only if no later receipt shows another digest for one of its ancestors. Replaying checks in order with the
results would have marked their ancestors as having to reproduce their outputs, which only results demand.

A results directory becomes a URL by copying it, or with `file://`: the first epoch includes its manifest. The reverse is refused,
because a collector would neither see the receipts nor stop the exports.

A submit that starts between another's second epoch and its arrival at the scheduler sees no live job. It takes the URL over, and the
other job fails at its first export.

## Measurements

An unchanged `run --resume` after a detached job with 100,000 results, three times. The 32 cores were shared, with a load average of 25 to 140.

| Location | `--dry-run` | Resume |
|---|---|---|
| `file://`, with the receipts still to replay | 2.2 s | 3.2 s |
| `file://`, later | 1.3 and 1.5 s | 1.6 and 2.0 s |
| MinIO on tmpfs, about 1,000 listings | 59 and 61 s | 60 and 66 s |
| **MinIO, about 10 listings**, one run | 8.6 s | 8.9 s |

The client asks for each path both as a file and as a directory. That doubled the groups' sizes past the threshold for a split,
and MinIO reads the whole parent directory for each listing. The threshold now grows with the number of results. The remaining time is
[MinIO's for one listing](export-fencing.md#receipts), so the goal of 5 s is missed there; the client uses 1.8 s of CPU time.

## Concurrent key ranges

Measured again before the release, at a load average of 54 to 67, the resume took 6.2, 6.4 and 6.6 s, and `--dry-run` 5.6, 5.7 and 6.0 s.
The versions were not timed alternately and the load differed, so that is no evidence of a gain. The goal is still missed.

The guess was that equal ranges of keys, each listed from its `start-after`, would beat the client's concurrent prefixes. A Python prototype
listed 100,000 keys of the form `call/S123/chr4/out` with unsigned requests, and compared the union with the expected keys. The objects were copies of one
object's `xl.meta` in MinIO's directory on tmpfs. The variants alternated in three rounds, while the load average fell from 116 to 43.

| Listing | Time, s | MinIO's CPU time, s |
|---|---|---|
| Sequential | 6.9, 4.8, 4.2 | 7.1, 8.3, 7.6 |
| **Concurrent prefixes**, by `storage_bench resume` | 7.6, 5.0, 4.3 | 7.4, 9.5, 9.3 |
| 4 ranges | 5.9, 4.9, 4.8 | 6.4, 8.4, 8.3 |
| 10 ranges | 6.7, 5.2, 5.4 | 7.1, 9.6, 9.6 |
| 25 ranges | 11.5, 6.9, 7.7 | 11.8, 12.8, 14.0 |

No number of ranges won in every round, so they were not built. MinIO used under 2.2 cores in every run. It locks its directory walks unless the
drive reports that it is not rotational, which neither tmpfs nor this machine's disk does. MinIO on an SSD and Amazon S3 were not measured.
On this server, only a resume that skips the listing would be much faster, and it would miss deleted and edited results.
