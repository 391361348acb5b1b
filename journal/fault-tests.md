# What the fault tests found

[history-checker.md](history-checker.md) has the design of the check and the list of promises, and
[fault-runs.md](fault-runs.md) its runs on real machines and its soaks.

## Findings

| Symptom | Cause | Fix |
|---|---|---|
| With 3 of 4 workers failing every task, 28 of 30 root tasks used up their retries | A retry avoided only the last worker on which it had failed | It avoids every worker whose recent attempts failed |
| A job never ended when a worker's syncs blocked | The event loop never touches the disk, so heartbeats went on | A thread syncs one byte every 5 s. After 6 leases without an answer the worker disconnects. The identity file was rejected as the probe: its save is retried on a full disk, and a full worker must stay to receive deletes |
| `submit` never returned when one of three workers had a blocked data port | After a failed push, the scheduler chose the same worker again | That worker is avoided for 6 leases |
| A 30 MB download stayed on a 50 KB/s holder although a fast one existed | A download moved only while a whole sample at full rate, 35 MB, remained | With a complete source it moves if 8 samples at the observed rate remain |
| A task used a retry on a full disk (once, in the ASan build) | Free space was measured after the exit, when another attempt had apparently freed some | A disk seen full in the last 5 s counts |
| An outdated journal would pass for current once new submits had lengthened it (found by reading, then tested) | The worker's position was compared with the present one | A worker's first connection is compared with the restored position |
| The scheduler said nothing about a worker of another cluster | Only permanent refusals were logged | It is logged once per worker |

### With replicas and resumes in the history

| Symptom | Cause | Fix |
|---|---|---|
| **Both live copies of a `rerun = "never"` output were deleted**, once in a soak of 21,897 attempts | When its last consumer committed, the object was trimmed to two copies. Its first two holders had been killed a second earlier and were known to be disconnected, but counted as safe for a third of a lease after their last message | Only a connected worker is a safe holder (`dc131cc`). `test_spare_copies_of_a_file_stay_while_its_first_holders_are_disconnected` fails without it |
| 4 of 24 jobs of one run lost a file or a `never` output. In the two that were traced, the holders died 1.3 and 2.4 leases apart | A third copy started only once a holder was declared lost, and never during the grace period | It starts once a holder is absent |
| A resume after a finished job reran 34 tasks although every result was intact | A regression: any changed digest between a result's listing and its install, which is the rule during a rollback, marked the result as outdated | `e4305fa`. A repeat with the same seed had 614 resumes and no violation |
| A task with an exact `disk` hint was killed on a tight disk, twice in 1,991 attempts | The worker's private copies of small inputs counted as written, and nothing reserved them | Workers with small limits share the links |
| The same, three times in 42,000 attempts of a later build | For the one that was traced, a task with puts was counted at four times its output. Probably the write interception's estimate | Interception has been removed; not seen since |
| Intermediates stayed 13 s after their last consumer | By design during a rollback, but undocumented | The manual says so, and the checker allows it |
| `run` exited when the scheduler was down at its start | The manual promised more | The manual was corrected |
| One deleted result reran its whole group of 12 tasks | A deterministic task counts as nondeterministic once a random ancestor has changed its outputs | None: it is documented, and only wasteful. The checker's first model was stricter than the manual |
| A worker with a limit of 2.5 MB held 5.3 MB in one of 43,042 scans | A task without a hint wrote 6 MB at once, and sandboxes are sampled | None: it is a documented limit. Each run reports `over_limit_scan_count` |

## Audit of the relaxed tests

The tests' author relaxed four expectations. A model instance that wrote neither the code nor the tests judged each
against the design.

| Relaxed expectation | Verdict | Result |
|---|---|---|
| Killing a worker and its supervisor at once ends the children of a task's first process | **Restored.** Two attempts ran at once, and `pkill -KILL -f handoff` is enough to cause it. Process tags help only once a worker restarts on that directory | The kernel kills the process group; see below. The test has its wrapper again |
| No attempt restarts under a tight disk limit | **Relaxation accepted.** The design learns sizes as tasks finish, and promises the limit and the retries, not a single attempt | The test still has `retries = 0`, requires `rerun_count = 0`, checks every scan against the limit, and allows a restart only for the first 8 producers |
| A lone silent worker is declared lost | **Relaxation accepted.** The design's grace period ends and this one does not. But the scheduler cannot tell this from its own partition, which must rerun nothing, and no other worker could take the work | Nothing tested it. A new test requires that the worker is lost, and its task moves, once another worker is heard |
| A file uploaded to a lone worker survives that worker | **Partly restored.** The design asks for two copies only "where there are two". But the test's submitter was still connected, so removing the file from the test hid a defect | The test has its file again, and a new one loses the file deterministically |

**Process groups.** The author had rejected a pipe with `F_SETSIG(SIGKILL)` because each task would hold one end. No task
has to: the last close of one end of a socket pair signals the owner of the other. The worker and the supervisor both hold
one pair per slot, with both ends armed, and a task's first process makes its group their owner. That costs two
descriptors per CPU and two `fcntl` calls per attempt; the time was not measured. A process that leaves the group is
still not reached.

**Lost uploads.** While the submitter polls, a needed upload without a replica returns to the saving state, which reuses
the first upload's path, with its two copies. The submitter also stays while all holders of a file are disconnected.

**"Does not fit" on a half-empty cluster.** The first guess was that sole copies were not moved away. They are. After a
kill at the limit, the scheduler raised the task's known need by an eighth, and counted its unpacked inputs in that need
and again at admission. Either could exceed the largest disk. The need is now exact, and the margin shrinks to zero when
nothing else fits. The new test has a 9.5 MB task on 10 MB disks.

Twelve random jobs then ran once each on 12 workers with 2 MB disks, and the true need of each task was computed from
the job, with a directory or a put counted twice. Three jobs finished, among them one with a task of 1.93 MB, which had failed
with the old code. Eight failed on a task that needs more than 2 MB, which is correct however empty the cluster is. Seed 2
failed on a task with puts and a computed need of 1.74 MB, and had finished in another run.

**A limit exceeded by 571 bytes.** The audit's run of the slow-consumer test saw 10,000,571 bytes on a 10 MB worker. By the
logs, a first producer had written 2 MB on a smaller reservation and exited within 10 ms, evidently unmeasured. Its sync
took half a second, and meanwhile the worker admitted another producer. Outputs beyond the reservation now count before
the sync. 12 runs with delayed syncs did not reproduce it on the old code, so no test proves this fix.

## Defects of the load and the fault injection

| Defect | Correction |
|---|---|
| `list_stray_files` ignored every file called `lock`, and every file directly in any `.handoff` directory | It ignores only the lock, the manifest and the collector's logs |
| `invalidate_results` could delete the result that it had just corrupted. Without any result it raised `IndexError`, before the checker could report them missing | It chooses different results, if any exist |
| On a slow machine, the resume case in CI could end before any second `run --resume` | The load continues until a resume has repaired a result of a finished job, and the test asserts it |
| `failed_drain` with exit code -15, in 4 of 10 runs of the `workers` case with sanitizers at a load average near 200. SIGTERM reached a restarted worker before it had set up its signals | `chaos.py` waits for the worker's signalfd. The check is unchanged |

## Open

- A power loss of the client just after a job can bring back `.handoff/partial-*/lock`, whose removal is not synced.
- That task of seed 2. It puts each output a second time, and whether the refused put takes space was not checked.

## A worker that died after SIGSTOP

Once, in a test run on the busy machine, a worker ended without a log line 0.5 s after SIGSTOP, and the test did not
print the exit code then. 508 further stops under load did not repeat it, and the audit found no cause in the code:

| Suspect | Evidence against it |
|---|---|
| SIGHUP to an orphaned stopped process group | The tests' workers share pytest's group, and its other members lived |
| SIGIO from a file lease, whose default action is a silent exit | `SigBlk` of every thread of a live worker includes it |
| `EINTR` after the stop | The worker died before SIGCONT, and a stopped process runs no code |
| The supervisor | It signals only after the lease has lapsed or the worker has died, and exempts the worker |
| The OOM killer | `oom_kill` in `/proc/vmstat` was 0 |

That leaves a signal from outside as the likeliest cause. The machine was shared, and had `pid_max = 32768`.

It happened again once SIGHUP had become a drain: a stopped worker logged "draining after a signal" at about the time
when the shell that had started the soak in the background exited. A script with one stopped and two running processes
showed the mechanism. When the group became orphaned, all three got SIGCONT from the kernel, but on this kernel only the
stopped one got SIGHUP, so the evidence in the first row was wrong. That the first case had this cause is an inference.
Start long runs with `setsid`.
