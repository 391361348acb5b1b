# A reconnect made a temporarily full disk count as small for good

- **Found by:** A tester (a model).
- **Symptom:** Another program filled a worker's file system, and the scheduler restarted. An output with `rerun = "never"` was
  then read with one copy, and one lost worker failed the job.
- **Cause:** `Hello` carried the usable space of that moment, which the scheduler takes as the size of the disk.
- **Fix:** It carries the most that this process has measured, and a heartbeat reports the reduction before `Ready`.
- **Test:** `ReconnectOnAFullFileSystemReportsTheSizeOfTheDiskAndThenItsReduction`.
- **Cost:** None. A worker that starts on a full file system still counts as small until space is freed.
