# A reconnect made a temporarily full disk count as small for good

- **Found by:** A tester (a model).
- **Symptom:** Another program filled a worker's file system, and the scheduler restarted. An output with `rerun = "never"` was
  then read with one copy, and one lost worker failed the job.
- **Cause:** `Hello` carried the usable space of that moment, which the scheduler takes as the size of the disk.
- **Fix:** It carries the most that this process has measured, and a heartbeat reports the reduction before `Ready`.
- **Test:** `ReconnectOnAFullFileSystemReportsTheSizeOfTheDiskAndThenItsReduction`.
- **Second fix:** A tester (a model) showed the same loss after a restart of the worker, because the peak was only in memory. The
  `identity` file now stores it, and `--disk-limit` caps it. The total size of the file system would not do: where others fill most of
  it for good, jobs would wait for space that never existed. Test: `RestartOnAFullFileSystemReportsTheSavedSizeOfTheDiskUpToItsLimit`.
- **Cost:** After a permanent loss of space, a restart needs a lower `--disk-limit` to end the waits. A start on a full
  file system with a new directory is [another bug](bug-start-on-full-disk.md).
