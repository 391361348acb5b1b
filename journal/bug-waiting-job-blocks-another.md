# A job that waited for a worker blocked others without end

- **Found by:** A review and a tester (models).
- **Symptom:** A job that fits waited behind the redundant copies of one that needed a GPU. A task that outgrew the only disk
  never failed while such a job stored 2% of it.
- **Cause:** Only jobs that waited for space gave up copies. An oversized task failed only with 99% of a disk.
- **Fix:** For a job that fits, the other job mirrors, and then yields the second copies whose originals the user has. An
  oversized task waits for the share of the absence timeout that it lacks of the disk, since that is its chance of fitting.
- **First attempt:** It let any job that was not waiting for space yield, and any copy that stored objects could restore. Those
  may have one copy too, so seed 930001154 lost a mirrored output. Now the job must wait for a worker or a client, and with a
  `rerun = "never"` task it yields only input files. Seed 317 then showed a needless yield to a job that only admission refused, so
  a search must have failed first.
- **Tests:** `BlockedJobTest`, `JobYieldsNoMirrorCopyOfANeverOutput`.
- **Cost:** The waiting job has one copy of some input files until there is room. A task without a hint that needs over half of
  a disk can fail although it would fit once the other job has ended.
- **What cannot be fixed:** If the other job's needed last copies leave too little space, one of two promises must give way:
  that the job finishes, or that needed data is never deleted. The same holds for the second copy of a `rerun = "never"`
  output. So the job waits, with a note.
