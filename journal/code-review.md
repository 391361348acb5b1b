# Review of the worker, the journal and the job compiler

A model that wrote none of it read `src/base`, `net`, `transfer`, `store`, `runtime`, `worker`, `journal` and `job`. The
findings below came from reading. The new tests were run on the fixed code only.

## Bugs

| Finding | Consequence | Fix |
|---|---|---|
| With `ln -s /data out`, the output `out/x` was renamed into the store | The user's file disappeared | A path through a link is copied |
| A failed sync at a log checkpoint was retried. Linux reports the error once, so the retry succeeded and the segment was removed | A saved output could be missing after a power loss | The segment stays until the replica is deleted |
| A writer that opened an output while it was hashed waited for the lease, and then got the replica's inode | The only copy became corrupt | The lease is queried after the rename |
| A directory kept links that leave it | They dangled or named other bytes at the consumer | They are replaced by their targets |
| Outputs were moved in declared order | A link to an earlier output was reported as missing | Links and directories are stored first |
| The copy of a link's target was not charged to the disk limit | A link to a large file passed it without bound | The copy is claimed first |
| The data port kept a finished download open for writing until a later message | A consumer that won this race got no lease, and an unreserved copy | The file is reopened read-only |
| Pending lease breaks were queried only after a failure | With a backlog longer than the kernel's 45 s, a reader of changed bytes could commit. Not tested | They are queried after every exit |
| An assignment could exceed the frame limit, alone or with the others of its turn | The worker would drop every connection that carried it | 64 MiB per task at submit, and workers accept 2 GiB |
| The usage monitor slept on after a download had taken the free space | Up to 250 ms without a sample. Not tested | It wakes when the free space halves |
| Interrupted identity files, and orphan entries of ended jobs, were kept | Small leaks | Removed |
| A new worker synced only the parent of its directory, and failed if that was unreadable | | It shares the scheduler's `make_directory_durably` |

Dead code: `DataPort::remove_job` and the data port's busy time, which the state machine measures itself.

## The disk limit

`dd bs=1M` wrote into a sandbox under a limit of 19 MiB, and another process read the final size through an open
descriptor. The versions alternated, with 30 runs per cell. The machine had 32 cores and a load average of 37 to 43. A cell
is the number of runs above the limit, and the largest size in MiB.

| Version | Series 1 | Series 1, one CPU | Series 2 | Series 2, one CPU |
|---|--:|--:|--:|--:|
| Before | 10, 23 | 8, 28 | 15, 27 | 12, 31 |
| Samples down to 0.25 ms, a 100 us time slice, the kill goes to the process group | 9, 24 | 12, 32 | | |
| And the monitor kills by itself past the limit | 8, 21 | 9, 30 | 9, 24 | 7, 30 |
| **And a shorter pause between samples while the sandbox grows fast** | | | 1, 21 | 4, 28 |

I expected the latency of the event loop to be the cause, and the first two steps gained nothing clear. The interval was
really set by the rule that a sample is followed by a pause of ten times its cost. The last step was not measured without
the other two. Under a limit of 200 MiB, none of 30 runs of the first or of the second version passed it.

`RLIMIT_FSIZE` would be a hard bound for one file. I rejected it without a trial: it also applies to sparse files, to shared
memory and to files outside the sandbox, so a task that appends to a large file on shared storage would fail.

## Daemons

A process that called `setsid` could not be attributed to its task. It outlived its attempt while an older attempt ran, and
it survived a crash of the worker.

| Option | Why not |
|---|---|
| A variable in `/proc/PID/environ` | `env -i` removes it, and the supervisor would read every process's environment |
| The task's first process as a subreaper | A program that waits for all its children would hang |
| The supervisor as the worker's parent | Signals for the worker would reach the wrong process |
| **A tag in the soft `RLIMIT_LOCKS`** | Chosen. It is inherited, has no effect, and costs one system call to set or read |

The tag derives from the lock file's inode, so the next worker on a directory also finds the tasks of its predecessor.

## Second review of the worker

A second review compared `src/worker`, `runtime`, `store` and `base` with the manual pages of their system calls.
[disk-limit.md](disk-limit.md) has the findings about the disk limit.

| Finding | Consequence | Fix |
|---|---|---|
| The removal of a sandbox crossed mount points | A task that left a bind mount had the mounted files deleted | A mount is detached, and is otherwise an error |
| A full file system was noticed only by samples 250 ms apart and at the exit, and the worker's own deletes ended it in between | A command that could not print its error either (Python's exit code 120) used a retry. A test reproduces this; it is the likely cause of the one failure under TSan | A sample precedes every delete, and the whole run time counts |
| A missing output was never attributed to a full file system | It used a retry | It is checked like a failure |
| Only the first process group of a task had kill sockets | `setsid` and `timeout` survived the worker and its supervisor together | The supervisor arms a pair for each group that it finds, every 250 ms |
| `SIGHUP` had its default action, and nothing logged a kill or a crash | A worker could end without a log line | `SIGHUP` starts a drain, and the supervisor logs the death |
| Closed standard descriptors were reused | With all three closed, the log went to a socket whose owner gets `SIGKILL` on input | They are opened on `/dev/null` |
| `chmod 0` on a shared input was undone only at the next link | Without root, another attempt could not open its input | The mode is restored at every exit, and running users start again |
| The data port's thread renamed finished downloads | One more disk call that could pause all transfers. No test | It has a thread of its own. The port still opens, reads and writes files itself |

The silent death after `SIGSTOP` ([fault-tests.md](fault-tests.md)) is still unexplained. The worker installs no signal handler,
and Asio retries the `EINTR` that `epoll_wait` returns after a stop. 37,339 stops of three busy workers in 150 s, 77 of
them for 0.5 s or more, ended none. A shorter form is now a test.

Left alone:

- An attempt does not end while a process of its session cannot be killed, such as one of another user.
- The store renames under its mutex when it replaces a written input or removes an unknown job. A disk that blocks there
  also blocks the heartbeats.
- A command that prints "No space left on device" about another file system is repeated without a limit while the
  worker's own has less than 1 GiB free.

## Checked without a finding

- **Journal order.** A segment's header is durable before its first record, a new segment starts only after the previous one
  is synced, the directory is synced before obsolete files go, and recovery cuts and syncs the tail before it appends.
- **Replica log order.** A record, the segment's directory entry and the job's entry are synced before the report. A
  checkpoint and a replay both sync the replicas and their directory before they remove a segment.
- **Shared verification.** It is skipped only under a lease that has been held without a break since the last one, and a
  user that links during a pending break is invalidated. The lease is now also queried before the skip.

Neither log has seen a real power loss in this review.

## Left as limits

`docs/workers.md` states the first three.

- A blocked disk call pauses all transfers of its worker.
- A sole running attempt sees a write that another program makes to its linked input.
- A sandbox that can never be removed keeps its worker from becoming ready after a reconnect.
- A TLS connection never updates its key. RFC 8446 advises that after about 380 GB, for a safety margin of 2^-57.
