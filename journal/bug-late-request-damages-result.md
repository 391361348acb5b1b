# A request of a superseded export took effect late, and damaged a newer result

**Found by:** Testers, which are models, in four ways. The fifth was a stated limit of release 0.6.0.

| Symptom | Cause | Fix |
|---|---|---|
| A worker that was paused in the backoff of a `DELETE` deleted the next job's files | A timer's thread enforced the deadline, and was paused too | Each attempt reads the clock just before it is sent |
| With `--lease 60s`, likewise without a pause | The writer had half of its lease, and a submit waited for a fixed 10 s | The intent has the lease. A successor waits a quarter longer |
| Objects appeared 11 s after their job's prefix was deleted | The kernel retransmitted the `PUT` of a closed socket after an outage | `SO_LINGER` is 0 until the response has arrived, so a close or a crash resets the connection |
| A resume ran a finished `never` task again | A gateway forwarded the failed `PUT` of an intent later, which replaced the receipt | An intent is written once, with `If-None-Match: *`. The paths of backups go to the marker |
| A `DELETE` that a proxy delayed for over a lease removed a later summary | Nothing revoked it | Its signature expires after one lease |

## Revoking a delete

| Option | MinIO | SeaweedFS |
|---|---|---|
| `If-Match` with a wrong ETag on `DELETE` | Ignored: 204, and the object is gone | 412 |
| A wrong `ETag` element in a batch | Ignored | The object stays |
| The right ETag, after a successor has written the same bytes | The ETag is equal, so the condition would hold | Likewise |
| A presigned URL that has expired | 403 | 403 |
| **A signature in the header that is dated 15 minutes before the deadline** | 403 | 403 |

So conditions do not help, and expiry does. The header was chosen because it is the same request with another time, and keeps session tokens out of URLs.
The time comes from the server's last `Date` header, so the worker's wall clock does not matter. If the server refuses the signature while the request may
still be sent, it was not late: the server, a policy or a short lease demands a newer one. The delete is then repeated with the current time, and only
the wait protects it. The same holds for a server that accepts older signatures.

A late completion finds its upload aborted. What remains is a request that the server has accepted in time and executes for more than a quarter of a lease
beyond the deadline. No client can revoke that.

**Tests:** `DeletionTest` on both servers, `SubmitWaitsForADeletionThatWasSent`, `test_intent_that_arrives_late_leaves_the_receipt` and
`test_abandoned_request_resets_its_connection`.

**Cost:** No request, except one GET per aborted intent. After an interrupted S3 export, its successor waits for 12.5 s instead of 10 s by default.

**Still open:** `tests/known_bugs/storage/late_execution_deletes_newer_result.py` shows that request, with a gateway that executes a `DELETE` after the
next job has ended. Only keys that are never reused would be safe, and results must have the paths that the job names.
