# A model's review for 0.3.0

A model read all of `python/` and of `src/` except `scheduler`, `plan` and most of `protocol`, at commit `0d744d8`. It
looked for faults first, and then for repeated logic and dead code. Each fault has a test that fails without its fix.

## Faults

| Fault | Cause | Test |
|---|---|---|
| `run <&- >&- 2>&-` wrote its messages into the socket of its launcher. A result or the journal could have had that descriptor | Only the worker reserved closed standard descriptors | `test_cli.py` |
| `run --local` and `cluster start` offered the whole machine inside a container or Slurm job | A second computation of CPUs and memory, without cgroups | `test_worker_resources.py` |
| `worker drain --wait` exited with 0 after the worker was lost | `lost` and `drained` both ended the wait | `test_task_controls.py` |
| A killed worker was lost only after its lease, once the leader was a member that had been added or replaced | The supervisor kept the addresses from the worker's start | `test_group.py` |
| In an overlay, an output that links to `/dev/stdout` counted as an error of the worker and ran again despite `retries = 0` | `RESOLVE_IN_ROOT` alone refuses such a link with another error number. openat2(2) says to add `RESOLVE_NO_MAGICLINKS` | `test_inputs.py` |
| The script of `reproduce` failed if a column's name started with a digit | It set variables with `export` | `test_reproduce.py` |

Three of the six came from one rule that was written, or applied, in only one of two places. A search for repeated lines
found none of them, because the two places shared no text.

## Repeated logic

Now written once: the openat2 call (three times before), `/proc/self/fd` paths (seven), a sleep that a stop request ends
(seven), a periodic timer, and the test for a writable descriptor.

## Left as it is

| Finding | Why it stays |
|---|---|
| `--sync-each-record`, `--fsync-delay`, `--replication`, `--no-sync`, `--plaintext-data` | Each still selects a working alternative |
| `needs_host_namespaces` looks for the names of eight programs in a command | A miss costs one attempt, and the retry gets copies |
| `vector_cipher.cc` is an OpenSSL provider of our own | Debian 12's OpenSSL lacks the vector instructions; see [cipher-speed](cipher-speed.md). It can go with a newer OpenSSL |
| A task that SIGKILL ends counts as out of memory if the kernel has just killed any process of the machine | Tasks have no cgroups of their own |
| One thread resolves all host names of an event loop, so a DNS timeout for one member delays connections to the others | Found by reading and not reproduced. Numeric addresses avoid it |

# A model's review of the last changes for 0.4.0

A model that wrote none of them reviewed `25df00f..16821ee`, `f226da8` and `b0b844f`. It read the planner's changes only as a diff.

## Faults in continued downloads

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A dead worker's downloads filled their source's transfer window until it was declared lost, which delayed the second copy of an irreplaceable output | A disconnect removes them from the source's load | `DownloadsOfADisconnectedWorkerDoNotDelayASecondCopy` |
| A partial download kept a disconnected worker's drain from ending before its timeout | Only verified replicas count | `DrainDoesNotWaitForAPartialReplica` |

New tests show no fault if the source loses its replica meanwhile, if a download ends or fails between `Hello` and `Welcome`, or if
`Welcome` omits it (promise 4). By reading, worker indexes are not reused, the outbox never splits a frame, and a job's end unlists the
downloads of disconnected workers too. `a65d844` changes only when the next mapping is tried, and keeps no unproven verification.
The default, hostile, `--hold` and `--minimal-disks` modes each passed 4,000 seeds from 91000000 before the fixes, and 1,500 from
92000000 after them.

## A takeover adopts a single irreplaceable copy

With `--hold --minimal-disks` together, 9 of 4,000 seeds from 91000000 fail at `70b41b3`, because a task fails without an accepted cause.
Since `b1e8a74`, a takeover adopts an output with `rerun = "never"` that has one copy, and its consumers may start before the second
exists. In seed 91003760 the only fault comes 1.3 s after the takeover, while that copy is under way. The job fails with an explicit error,
but docs/guarantees.md promises two copies before any task reads such an output.

Seeds 91000151, 91000758, 91002082 and 91003760 pass with `has_required_copies` back in `exclude_lost_irreplaceable_tasks`, which
would undo the gain of [held-jobs](held-jobs.md). Adopting the task as `kSaving` might keep both, and was not tried.
With that line reverted, 4 of the 4,000 seeds fail. Seeds 91002770 and 91003210 failed before. Seeds 91000483 and 91000740 fail only since
the two fixes above, with which three of the nine pass. Seed 91000483 loses an irreplaceable output after `disks_full`, like the open
seeds of [simulator-bugs](simulator-bugs.md). So do the other three.

`10c50ae` adopts a single copy only if no eviction took the other and there is space to restore it. That refused outputs whose holders
were reconnecting, which `1f3e01b` corrects. **Still open:** an eviction is not journaled, so after a scheduler restart the single copy is
adopted, and one lost disk during the new copy fails the job.

## Changed tests

| Change | Verdict |
|---|---|
| The stall watchdog, in four tests and the leadership-transfer test that shares a setup with one | As strict while it does not act, and weaker in a run in which it does: a pause extends the grace period and restarts rate measurements. It records no pause, so such a pass looks like any other. It cannot tell a stall from 0.2 s of waiting for Python's interpreter lock |
| A restart waits for the log line instead of a client's reply | As strict. The line follows the journal's replay |
| The simulator limits early reports | As strict. It follows the worker, and no check changed |
| `TakeoverAdoptsASingleCopyAndRestoresTheSecond` | Stricter: ten takeover times instead of one |
| `ReadyTaskWithoutSampleMovesToIdleWorker` has another workload and limit | As strict. Both limits lie below the time on one worker, and the move now costs 30 times the bytes |
| `find_mapping`, `compile_unhinted_job`, `spawn_scheduler`, `listen_address` | As strict. They change no assertion |
| All other tests, including those of `f226da8` and `b0b844f` | Stricter, because they are new. `MirroringJobDoesNotRestoreAnEvictedCopyForATakeover` skips the hostile policy |

## Left as it is, found by reading

| Finding | Cost |
|---|---|
| The policy forgets a disconnected worker's requests, so it neither cancels nor redirects a continued download until a task requests it again | One transfer |
| A download that ends before `Hello` is missing from `bytes_transferred` | A low statistic |
| `b0b844f` drops an exit report after a pause instead of postponing it | The loss takes a lease |
