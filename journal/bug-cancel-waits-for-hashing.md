# A cancel waited for the hash of a large output

**Found by** a tester, which is a model.

**Symptom.** A task left a sparse output of 4 TiB on a worker with a limit of 180 MiB. 45 s after a cancel all files of the job
remained, and two SIGTERMs did not end the worker. A dense output of 50 GB does the same for a minute.

**Cause.** The state machine ignored a kill while an attempt was being prepared or collected, nothing could interrupt a hash, a
copy or an archive, and the exit joins those threads. The size was compared with the disk limit only after the hash.

**Fix.** A kill and the worker's exit request a stop on the attempt's token. Within a `CancellationScope`, the loops that read a
whole file check it for each block. It covers staging, the verification before the start, puts and outputs. It does not cover
work that others rely on, such as the copy that saves a replica from a writer or the search for corruption. A cancelled hash does
not mark a replica as damaged. An output above the disk limit claims its space first, and fails without being read.

**Failed first.** A check in the loop that reads a packed file: libarchive then pads the entry to its full size when it is freed.
The check is in the write callback instead.

**Cost.** An attempt that is killed during its collection reports `killed`, where it could report a success before. A system call
that blocks, such as a sync, is still waited for.

**Tests.** `tests/integration/test_cancelled_disk_work.py`, `tests/unit/store/cancellation_test.cc`. Two tests in
`attempt_test.cc` now expect the `KillAttempt` effect.
