# A slow or blocked disk call stopped transfers that did not depend on it

**Found by** a tester, which is a model, as three cases.

| Case | Symptom | Cause |
|---|---|---|
| 300 results of 3 MiB on a disk that reads 20 MB/s | No result in 120 s, where the disk needs 47 s. With a second worker, up to 299 finished tasks reran | The 5 s timeout counted the wait for a disk thread, and the reads of streams that had timed out still ran, so the queue only grew |
| The reads of one file block | After 80 s no transfer of that worker worked | Each retry blocked one more of the 14 disk threads |
| A relay's file system is frozen | Its peers waited 61 s, although the holder was idle | Only a blocked read ended a stream, and keep-alives hid the blocked write |

**Fix.** `DiskScheduler` knows every call of the disk threads.

- A read whose stream has ended is dropped, and so are the queued writes of a removed download.
- The timeout starts when a thread starts the call. It restarts when an earlier call returns, because the device has a queue
  too: 14 concurrent reads of 1 MiB take over 5 s each below 2.8 MB/s. Later calls do not restart it, or other traffic would
  hide a bad sector.
- A file with an overdue call starts no further read, and the streams that wait for its bytes end with `UNAVAILABLE`. So do all
  waiting streams while every thread is overdue.
- One file has at most 2 reads per network thread, plus 2, in progress. Otherwise its concurrent readers would take every
  thread before the first timeout.

**Rejected.** Fewer streams per collector would only move the threshold, as several collectors and peers add up.

**Cost.** A reader waits for a slow disk for as long as that makes progress. An uncached file has fewer concurrent reads than
before (4 instead of 14 with one network thread); the effect on throughput was not measured. For many blocked files, see
[their own entry](bug-many-blocked-files.md).

**Tests.** `tests/unit/transfer/disk_test.cc` and `disk_scheduler_test.cc`.
