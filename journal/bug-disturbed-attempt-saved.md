# A disturbance excused a failure, but never rejected a success

Testers, which are models, found each case. All ended with exit code 0 and a valid checksum. The check is now in
`runtime/disturbance_check.cc`, and the tests are in `tests/faults/test_disturbed_attempts.py`.

| Case | Cause | Fix |
|---|---|---|
| `sqlite3 ... > out/x` on a full file system: 465,261 of 1,000,000 rows | Only a failure was compared with the free space | A success is discarded if a sample since its start found the file system full. The samples get denser as it fills. For root, the reserved blocks of ext4 count as free |
| `scancel`, and a tool that exits with 0 on SIGTERM: 14 of 60 lines | Only a failure was attributed to the signal | The supervisor is the witness: if it has had the signal too, no running attempt counts. A signal to the worker alone excuses nothing |
| `kill $PPID` drained every worker, without end | Such attempts were discarded without a count | Its failure uses a retry. A task whose attempts end with a signal to their worker fails at twice `--max-worker-losses` |
| "No space left" about another device repeated a task without end | Each report raised the reservation by a byte, and was not counted | A report that blames the file system always counts as a worker error, of which a task has 10 |
| After a failed writeback on XFS, zeros were saved or given as input | Only the `fdatasync` of a large, moved output reported the error | See below |
| A command that failed on a shut-down file system used a retry | Only a full one was an excuse | A failure is a worker error if a `mkdir` in its sandbox then fails with EIO or EROFS |
| `find -exec truncate` ignored the EAGAIN of the worker's file lease | Only a failure was repeated with copies | A lease break without a blocked writer restarts the attempt with copies |

## Failed writebacks

| Option | Outcome |
|---|---|
| `syncfs` after every attempt | Exact, but it writes the dirty pages of all programs for every short task |
| `fanotify` | Needs privileges, and few file systems report to it |
| **`sync_file_range` on an empty range of each file** | Starts no I/O. It covers the sandbox, the sources of puts and the linked inputs, but no deleted file |
| **`fsync` on the attempt's volatile overlay** | Reports the errors of the whole file system without I/O |
| **`syncfs` for other attempts from an age of 30 s** | That is when Linux writes dirty pages by default |

Linux reports an error once, so the store keeps it with the file. Such a file is never linked again, and no later sync of it
succeeds. A restart writes logged replicas again, and reads a replica whose sync has failed without the page cache.

## Costs

- An attempt walks its sandbox once more. From an age of 30 s and without an overlay, its outputs wait for a `syncfs`.
- A full file system, a signal or a disk error discards every attempt that ran meanwhile, including unharmed ones. The error may
  concern another program's file, or precede the attempt if no sync has reported it yet.
- A worker has one more thread.

## Still open

- A file system that is full for less than a sampling interval (1 ms to 250 ms), a quota that `quotactl_fd` does not report, and a task that drops root's privileges.
- A failed writeback of a file that a task has deleted, within 30 s and without an overlay.
- A task that exits with 0 on its signal before the supervisor has received one.
- A non-blocking open that fails while another open of the same input is blocked, if the command ignores the error. Repeating every
  attempt that opens a linked input for writing would run each use of a SQLite database twice.

### Why the first and the third stay open

The tool of `briefly_full_disk_truncates_output` keeps ext4 full for 0.4 ms (median). A separate sampler, at a load average of 100 on 32 cores,
missed 87 of 100 truncated writes with a sleep of 1 ms, and 8 of 100 with 0.1 ms. So denser samples only narrow the gap, and occupy a core.
By reasoning, nothing else reports the failed `write`: `/proc/PID/io` counts no errors, `FAN_FS_ERROR` needs root and leaves out ENOSPC, and a
tracer or a seccomp filter breaks set-user-ID programs. A truncated file ends at a block boundary, but so does a correct empty one.

A task that exits with 0 on a signal looks like a finished one until another process gets its signal, and nothing bounds that delay. A wait after each
success would only narrow the gap, at the price of its length for every task. `signal_reaches_task_before_supervisor` shows the case.

## "No space left" about another device

Below 1 GiB of free space, a failure that prints "No space left on device" is believed, because a tool may have deleted its partial output
between two samples, and a refused `fallocate` fills nothing. A tester, which is a model, had `echo 1 > /dev/full` take 13 attempts. The
message does not name the device. `other_full_device_is_taken_for_full_disk` shows it, and it stays open.

**What failed.** Believing the message only until the task had had an error of a worker. A tester, which is a model, then had `fallocate`
fail on two small file systems, which failed a task that fitted a third. Repeated attempts are the lesser harm, so that was undone.
The test is `test_refused_allocation_on_two_small_disks_uses_no_retry`.
