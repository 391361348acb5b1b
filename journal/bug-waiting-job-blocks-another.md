# A job that waited for a worker blocked others without end

- **Found by:** A review and a tester (models).
- **Symptom:** A job that fits waited behind the redundant copies of one that needed a GPU. A task that outgrew the only disk
  never failed while such a job stored 2% of it.
- **Cause:** Only jobs that waited for space gave up copies. An oversized task failed only with 99% of a disk.
- **Fix:** For a job that fits, the other job mirrors. The rest of the first fix was undone, as described below.
- **First attempt:** It let any job that was not waiting for space yield, and any copy that stored objects could restore. Those
  may have one copy too, so seed 930001154 lost a mirrored output. The second attempt required the job to wait for a worker or a
  client, and with a `rerun = "never"` task it yielded only input files. Seed 317 then showed a needless yield to a job that only
  admission refused, so a search must have failed first.
- **Undone, yielding second copies:** A tester (a model) showed that a finished, detached job first mirrored, which deleted its input
  file, and then yielded the second copy of its result. One lost worker failed it. A detached job cannot upload an input file again,
  so the user's original is no copy, and no second copy yields to another job any more.
- **Undone, the bounded wait:** An oversized task waited only for the share of the absence timeout that it lacked of the disk. The
  same tester showed that a task of 80 MiB then failed on a disk of 100 MiB, behind uncollected results. Time is no proof that a task
  does not fit, and the failure deleted its job's other outputs, which is worse than the wait.
- **Second fix:** A tester (a model) found two jobs that waited behind the `rerun = "never"` outputs that a detached job kept for 3 KB of
  results. A task's outputs lacked the space for their second copies, so no task was admitted and no search failed. Such a blocked save
  now counts like a failed search. Of 250 simulated sets of two or three jobs, 12 waited for the first job's collector, and 5 of those
  still do. Their cause was not examined.
- **Tests:** `IdleJobTest`, `BlockedJobTest`, `JobYieldsNoMirrorCopyOfANeverOutput`.
- **Still open:** `job_waits_behind_second_copies` and `oversized_task_hangs_beside_small_output`. Both wait with a note.
- **What cannot be fixed:** If the other job's needed last copies leave too little space, one of two promises must give way:
  that the job finishes, or that needed data is never deleted. The same holds for the second copy of a `rerun = "never"`
  output. So the job waits, with a note.
- **These are waits, not deadlocks:** Each ends when the other job gets its worker or its client, or is cancelled, and none of those
  depends on the waiting job. In `oversized_task_hangs_beside_small_output` the task has been killed at 98% of the disk, exactly as one of
  99% would be, which has to finish. Only an attempt on the empty disk tells them apart, and that needs the other job's last copy deleted.
