# Blocked reads of many files stopped all transfers of a worker

- **Found by:** A developer (a model), from the code, and then on real processes with 32 files whose reads strace delayed.
- **Symptom:** The upload of another job never ended.
- **Cause:** The data port had a fixed number of disk threads, and each blocked file kept one to four of them.
- **Fix:** The port starts two further threads for each overdue call, 256 at most. With one for each, a call behind 100 blocked ones
  would wait seven timeouts instead of two.
- **Test:** `DataPortDiskTest.ManyBlockedFilesLeaveThreadsForOtherFiles`.
- **Cost:** The threads stay until the worker exits. If the whole disk hangs, a read that is queued behind many others fails after up to
  five timeouts instead of one. About 70 to 270 blocked files still take every thread, and the worker then counts as unreachable.
