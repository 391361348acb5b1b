# Enforcing the disk limit

## Problem

No worker may exceed `--disk-limit`, and a worker has no privileges, quota or cgroup. Sandboxes are sampled, and `dd` passed a
limit of 19 MiB in 5 of 60 runs ([code-review.md](code-review.md#the-disk-limit)). One run of tight-disks was 59 kB over a
limit of 79 MB.

## Bytes that were not counted

| Bytes | Fix |
|---|---|
| The write-ahead log | It has a fixed capacity, which is subtracted from the limit. It now also stays in use on a nearly full disk |
| A put, from its move into the store until its sync had finished. It was then subtracted a second time | Measurements include the puts |
| Copies of small shared inputs, of inputs without a lease, and of an input that a task writes to | They are reserved first, or avoided |
| An input that was deleted while the sandbox of a finished attempt still linked it | It counts until the sandbox is gone |
| Copies and archives of outputs could take the space that was reserved for others | The state machine grants them |

The 59 kB were not reproduced. The log was off at that limit. The third and fourth rows can explain them, and so can a task
that wrote more than its reservation; the margin of 2.5 MB would cover each.

## Options for the writes of tasks

| Option | Result |
|---|---|
| `RLIMIT_FSIZE` | It bounds the length of one file, also outside the sandbox. Under 20 MB it killed `truncate -s 1G` of a sparse file and failed `ftruncate` of a memfd, yet `fallocate --keep-size` allocated 100 MB |
| inotify with `O_ASYNC` and `F_SETSIG(SIGSTOP)`, which stops the process group after each write | Not tried. The signal shortens the reads of other processes, so `dd if=/dev/urandom count=10 \| gzip` would lose bytes |
| seccomp user notification, which suspends each write until its bytes are reserved | Built in commit 3210864, and removed |
| The monitor kills one sample earlier | 41 of 60 runs over the limit against 52 of 60, on one busy CPU; the largest excess grew from 30 to 81 MiB |
| **Sampling, with a margin of 1/32** | Chosen |

The seccomp filter was exact and cheap. `dd bs=1M` under 19 MiB ended at 19.0 MiB in all of 120 runs, where sampling passed
the limit in 38 of the 60 on one CPU. It also held for `fallocate`, `writev`, `sendfile`, `splice` and `copy_file_range`. On
an idle machine, disk-limited on 4 workers took 7.54, 6.75 and 6.68 s against 6.97, 6.57 and 6.50 s with sampling.

It was removed because it changed results. Until the worker has received a notification, a signal whose handler lacks
`SA_RESTART` fails the write with `EINTR`, even on a regular file, and `WAIT_KILLABLE_RECV` covers only the time after that. I
knew this and expected programs to retry or to fail. A C task with a 1 ms timer and `fprintf` delivered 49,721,086 of
50,000,000 bytes and exited with 0, because stdio drops its buffer on that error. The filter also needs `no_new_privs`, which
disables set-user-ID programs such as some installations of Apptainer.

## Whose space an overrun may take

The history checker saw a task restart within its exact hint, in 1 of about 50 runs. Another task had finished with
outputs beyond its reservation. They were accepted because they fitted beside the stored bytes, although the space was reserved.

Counting every reservation against such outputs would discard finished work for the sake of a guess, and the guesses take
up to half of the disk. So only hinted reservations count. The first version counted them in full, and 4 of 15,000 seeds
failed: a generous hint discarded work on a disk that was 20% full. They now count up to half of the limit.

Reading this code showed a second gap: outputs within their reservation were always kept, even if an overrun had used the
space since. They are now checked too.

## Many files

Release 0.2.0 walked the whole sandbox for each sample, and paused in proportion to the walk. With 100,000 files and a limit of
500 MB, a fast writer passed the limit by 923, 7,898 and 8,785 MB (`bench/measure_disk_excess.py --files 100000`).

| Option | Result |
|---|---|
| The file system's free space | One call, but it names no attempt and includes other programs. It serves as the backstop below |
| `write_bytes` of `/proc/PID/io` | Not built. It includes other file systems, and does not fall when a written file is deleted |
| inotify with `IN_MODIFY` | Not built. Every write would queue an event |
| **Walk up to 512 entries. Above that, inotify for names and closes, and `/proc/PID/fd` for the open files** | Chosen. The task is killed 81 to 144 MB below the limit, in 10 runs at a load average of about 35 on 32 cores |

The first version handled the events in order. Under TSan it fell behind 60,000 small files, and the large ones after them passed a limit
of 300 MB by 48 MB. A busy core would do the same. Events are now only queued as they are read, and each sample measures the
newest names as well as the oldest. That was not enough: on two busy cores the excess reached 375 MB. A trace suggested one long stall at
the size where a hash table grows, so the tables became B-trees. The test then passed on 32 cores, and still failed in 8 of 12 runs on
two, by up to 1,259 MB. No sampler keeps up without CPU time, so the task has to wait: during a backlog the worker does not renew
the floor described below. All 12 runs then passed.

A slow walk continues beside the events and corrects what they miss, such as writes through a mapping. The descriptors also
reveal deleted files that are still open, which were never counted. Memory is now measured on another thread, because a large
address space delayed the disk samples in the same way.

The victim used to be the attempt furthest over its reservation, even if it had stopped writing, so an endless writer killed its
neighbor first. An attempt that has grown in the last 2 s now goes first.

## Unreadable directories

On a worker that is not root, `chmod 300 d` hid 700 MB from a limit of 300 MB. After `EACCES` the meter now adds `u+rx` and repeats
the call. It does not restore the mode, because that could undo a later `chmod` of the task.

## A stopped worker

A worker that is stopped takes no samples, and its tasks wrote on until the lease lapsed. The worker now publishes when its next
sample is due, and a floor for the file system's free space: the present value less half of what the limit leaves. Once a sample is 100 ms
overdue, a thread of the supervisor polls the free space every 2 ms and freezes the tasks below the floor. Freezing on every overdue
sample would be simpler, but each stall would then cost time and count towards the tasks' timeouts.

## A late sample

These runs used `bench/measure_disk_excess.py --limit 20` on 32 cores, at a load average of 80 to 155.

| Worker | Runs over the limit | Largest excess |
|---|--:|--:|
| Before | 31 of 80 | 27 MB; 76 MB in 310 further runs |
| The monitor applies the state machine's margin itself, and counts growth that is still queued | 48 of 90, and 14 of 40 | 188 MB |
| **The same with `SCHED_FIFO`** | 1 of 90 | 10 MB |
| Before, with `--delay 0.7` | 0 of 40 | None |
| The second row with `--delay 0.7` | 1 of 40 | 4 MB |

I expected the state machine's delay to matter, but the second row shows no gain. It stays because it holds the limit when only that thread is
late, which a test shows. The sample itself is late. A probe that wakes every 250 µs in a session of its own was never later than
8 ms, so the likely cause is that the worker's session has just used its CPU share for its start. A real-time thread is outside that
accounting. It gives the priority up while it uses more than a quarter of a CPU, so that it cannot starve heartbeats.

The first version judged each 50 ms window alone. On a busy CPU the thread gets little time without its priority, so it regained
it in every second window, and could take half of the CPU. It now loses the priority after 15 ms beyond its share, and regains it
once that is made up. The thread starts no process, so no task inherits the priority. Its mutexes block, so a holder with a normal
priority delays it no more than before.

| Not built | Why |
|---|---|
| Freeze after 1 ms instead of 100 ms | `SIGSTOP` shortens reads, as above, and would become frequent |
| A second sampler in the supervisor, which has its own session | It would help an unprivileged worker on an overloaded machine, but needs each sandbox's accounting in shared memory |

No sampler can be exact. On Linux 7.3, a large `write` extends the file by 2 MiB at once. A process that polled the size
without a pause, and killed the writer at the first byte, found 4 MiB or more afterwards in 27 of 30 runs.

## A stalled sample

`test_limit_holds_in_a_sandbox_with_many_files` failed twice in CI, with 301 and 365 MB of 300. Its writer reaches over 3 GB/s and is
normally killed at 210 to 280 MB, so a sample that is late by some tens of milliseconds explains both. The supervisor ignored the first 100 ms.
After those it looked at the file system's free space, which rose whenever another test deleted its files.

Steady load did not reproduce it: none of 74 runs failed at load averages of 40 to 100, 36 of them without the real-time priority. I first
suspected a blind spot of the meter in nested directories, and then `atime` updates that wait for the file system's journal. The traces
showed no blind spot, and that file system has no journal. They did show single samples of 15 to 110 ms with 1 ms of CPU time, in which even
the real-time thread waited for a directory's lock in `getdents`. It also shares mutexes with threads of normal priority, and loses its own during a backlog.
**Which of these delayed it in CI is unknown**, so the fix assumes that it can stall anywhere.

The supervisor's watchdog now counts what the tasks write while a sample is late, from `write_bytes` in `/proc/PID/io`. It starts when the tasks can have used 5/8
of the free space, and pauses them after another 1/8, or 4 MiB if that is more. They continue only when every sandbox has been measured again.
It shares no lock with the worker, and has the real-time priority too. The next sample is also due from the start of the last one instead of from its end, because a
stall inside a sample made old sizes look new.

In these runs, ptrace stopped the sampling thread for 100 ms once the writer had reached a random size of 100 to 230 MB. The load average was 60 to 80.

| Worker | Over 300 MB: one file | Many files | Many directories | Largest |
|---|--:|--:|--:|--:|
| 0.5.0 | 6 of 12 | 10 of 12 | 10 of 12 | 586 MB |
| Before | 12 of 12 | 5 of 12 | 7 of 12 | 608 MB |
| Counting from 3/4 of the free space, with an allowance of 1/4 | 1 of 12 | 0 of 12 | 0 of 12 | 310 MB |
| **From 5/8 with 1/8, and the pause lists only the tasks' trees instead of all processes** | 0 of 12 | 0 of 12 | 0 of 12 | 277 MB |

So it was no regression. The two changes of the last row were not measured apart. With the default limit, 3,000 empty tasks took 6.1 to 6.6 s against 6.4 to 6.7 s, and the supervisor 25 ms
of CPU time in both. With a limit of 300 MB it took 110 to 140 ms instead of 25, since it wakes for each deadline. Four sleeping tasks under that limit cost the
worker 12% of a CPU instead of 10%. In 150 tests of small disks and pauses, the counters paused a task only in the new test.

| Not built | Why |
|---|---|
| A shorter grace for the free space | Other programs' writes would pause tasks at each late sample, and their deletes would still hide writes |
| `wchar`, which also covers tmpfs | It counts pipes, and a pause can cut a pipeline's write short |
| The sampler reads the counters as a baseline | It would cost every sample, while the assumed 5/8 cost nothing until one is late |
| A timer that the sampler re-arms, so that the watchdog never wakes in vain | It would expire on the sampler's CPU, which may be the one that a hypervisor has stalled |

The free space remains as the second check, because the counters miss tmpfs and `fallocate`. The bound still needs one of two threads in separate processes to run.

## The strict check on limits without a margin

The history checker accepted a bounded excess below a limit of 32 MiB. With that allowance removed, the two cases without a hint of
`test_task_that_needs_nearly_a_whole_disk_runs_after_sole_copies_have_moved` failed in 3 of 20 runs on 2 cores, each with 10,195,722
bytes against 10,000,000. The task had 4 MB free and wrote 4.5 MB in one call, which ends at 4 MiB when it is killed at the first sample.
So this was a defect of the system that no sampler can repair.

| Not built | Why |
|---|---|
| `RLIMIT_FSIZE` of the free space, only for such limits | It also fails an append to a longer file outside the sandbox, and does not bound two files |
| seccomp with `SECCOMP_RET_TRACE`, which no signal interrupts | It is exact, but needs a tracer for every task and `no_new_privs`, for limits that are far below those in use |
| A tmpfs per sandbox | It needs a mount, and moves the bytes from the disk to memory instead of bounding them |
| fanotify's `FAN_PRE_ACCESS` | It needs root and Linux 6.14, and a mark on a whole mount |

### Reserving more for a task without an estimate

The checker scans every 0.2 s and misses most of the excess. A process on a third core that scanned without a pause saw it in most
runs of the same two cases, so 20 passes of the strict check would not prove a fix.

| Reservation of a task with no hint and no finished task in its array | Runs over the limit, small input | Large input | Peak bytes |
|---|--:|--:|--:|
| A share of half of the free space | 7 of 10 | 9 of 10 | 12,501,809 |
| At least 4 MiB or half of the disk, and a growth margin of up to 1/2 of the limit instead of 1/4 | 4 of 12 | 0 of 12 | 10,504,870 |
| The whole disk less the inputs, up to 32 MiB | 0 of 10 | 0 of 10 | 9,504,738 |

With the third row, the scheduler moves the sole copies away before the first attempt. Restricted to disks below 32 MiB, it passed the
strict check in 20 successive runs of the 8 cases in `test_disks.py` that set a limit, on 2 cores. It was rejected because tasks no
longer start beside bytes that cannot be freed: `test_oversized_task_fails_beside_an_uncollected_result` and
`test_failing_delete_blocks_no_other_and_is_retried` timed out, and both pass without it.

That row is now in use, with two additions, and the checker accepts no excess:

- `advance_candidate` moves what can be moved, and then starts the task with all of the free space if its former share fits. It
  does so even while a collector could still free more.
- The scheduler counts a deleted replica as free at once, so a reservation of the whole disk waited for a failing delete without
  end. After 5 s, the worker subtracts such a file from the limit that it reports.

This does not bound a task that exceeds its estimate or all of the free space. The checker would report either.

## What remains

A task writes several GB/s into the page cache, and on a busy CPU the monitor runs some milliseconds late. The largest excess
under sampling was 30 MiB. The margin is 32 MiB at a limit of 1 GiB and 192 MiB at 6 GiB,
and it costs 3% of the capacity. It does not help a limit of tens of megabytes, or against `fallocate`.
[docs/workers.md](../docs/workers.md#the-disk-limit) has the figures.

The sampling thread now asks for a short time slice, so that it preempts a task. That showed no clear gain at a limit of 20 MB: the
largest excess was 11 and 14 MB in two series against 21 MB for 0.2.0 on 32 busy cores, but 6 against 3 MB on one of them.

The margin has no measurable cost in time. In three alternating runs on an idle machine, tight-disks on 8 workers took 11.96,
12.73 and 13.32 s with it and 12.55, 12.46 and 12.79 s without it.

## An optional copy that used up a hint

`test_random_faults_break_no_promise[resume]` failed once with a needless rerun. A worker without an overlay had copied an irreplaceable
input of 195 kB, because a quarter of its free space sufficed for that. It then could not extend the reservation, and stopped the
attempt within its hint. Such a copy is now made only if its space is reserved first; otherwise the input is linked. The soaks
predate this change.
