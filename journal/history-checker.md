# The history checker

## Problem

The simulator shares its authors and its state machines with the product, and has no real sockets, files or processes.
The promises needed a check by a model instance that wrote none of the code, derived from the design and the manual, and
judged without the scheduler's counters. It also had to work on machines that are destroyed together with their logs.

## Design

| Question | Options | Choice |
|---|---|---|
| How to know that a result is right | Compare with a serial run: impossible with nondeterministic tasks. Join the checksums in the task logs: fails when a log is lost | Each object's header names the attempt of every nondeterministic ancestor and carries every error seen upstream. The results alone then show a mixture |
| How to see an overlap | Start and end times: a frozen attempt has no end and looks like a running one | A record every 100 ms. Any record of an older attempt after the start of a newer one is an overlap |
| What makes a rerun needless | Ask the scheduler for replica locations: not independent | A rerun needs a cause in the fault log: a loss on the worker that made a still needed output, a changed input, or a descendant with such a cause |
| How to cut links | Network namespaces need root | Two TCP proxies per worker. They cannot block only one worker's outgoing downloads; the real machines covered that |
| How to place tasks without labels | | Workers of shape i have more CPUs and less memory than those of shape i - 1, so a task can fit exactly one shape |

The rerun rule is lenient when faults are dense, so scenario tests assert exact attempt counts, and one chaos run has
scheduler faults only. It is not vacuous: with the worker faults other than the two destructions removed from the fault
log of the [first run](fault-runs.md#on-16-machines), the checker reported 35 reruns.

## Second version: replicas, resumes and evidence

A second model instance, which also wrote none of the product, listed the promises again. The first version had four
gaps. It never ran `--resume`. It could not tell whether a run had used a relay, an eviction or a second copy at all. It
excused every rerun after a fault on the producer's worker, and every missing input after faults on any two workers. And
it allowed resource use to grow by half plus 16 MiB.

| Question | Options | Choice |
|---|---|---|
| Where replicas are | `handoff objects` is the scheduler's own belief. A full listing in each scan would be hundreds of MB in a soak (estimated) | Each scan records the replica files added and removed, with the object's name from its header |
| Whether a result is outdated | Read the manifest: that is the product's own answer | Each object carries a hash of the revisions of all commands and files upstream. The client computes the expected one |
| Which attempt of which job a kept result derives from | | A resumable workload names attempts as job id x 1000 + attempt, so the test for mixtures holds across jobs |
| Whether a partial replica was relayed | Open descriptors: an upload shares that of the download. Several partial files at once: also true without relays | Conservation of bytes: the receivers hold a whole copy more than all complete holders have sent |
| Whether a copy is replication | A copy on a worker that ran no consumer: 74 false cases with `--replication none`, probably from stolen tasks and drains | A copy that arrives after the last consumer has started, without a drain |
| What a tight disk excuses | Any rerun on a half-full disk: nearly vacuous, and it still flagged a restart on a disk that was 49.6% full | Only an uncommitted attempt without a `disk` hint. 60% of the workloads have exact hints |
| When an intermediate is deleted late | From the consumer's exit to the first scan without it: failed twice when the scanner stalled for 8 s on a starved machine | From a start that proves the consumer's commit to the last scan with it |
| When memory is level | A larger allowance | Measure after the scheduler holds its 1,000 ended jobs, which one-task jobs reach early, and allow 10% + 1 MiB |

`--require features` fails a run unless each of the following happened while a fault other than a drain was active.
As a control, a run of 200 s with `--broadcast no-relay --no-early-transfers --replication none` and large disks counted
0 of the first four; a run of the same length with the defaults and tight disks counted 3, 213, 9 and 120.

| Feature | Evidence |
|---|---|
| Relayed broadcast | The conservation argument above |
| Early transfer | An input is on its only consumer's worker before another producer of that consumer has ended. A second copy that replication sends there looks the same |
| Second copy | See above |
| Eviction | A healthy worker with a half-full disk drops a replica that another keeps and that a later first attempt reads |
| Restored copy | What cannot be remade reaches a worker without a consumer of it while a holder is lost |
| Drain | The only copy of an object moves off a draining worker |
| Directories | One from `[files]` is read, one from a task is read on another worker, and one is delivered |
| Resume | A finished resume repaired a missing, a corrupt and an outdated result, followed a killed one, and uploaded a result |

## Third version: the mechanisms of 0.3.0

A further model instance that wrote none of the product listed the promises again, and found these gaps.

| Promise or mechanism | Gap | Now |
|---|---|---|
| No delete relies on a cache copy | No check | `no_durable_copy`: healthy holders kept only unsynced copies until a consumer's first attempt |
| Nothing is recomputed early in a silence | A long silence excused a rerun from its first moment | Only after half a lease. The scheduler's 0.7 leases count from the last heartbeat |
| No process of a job runs 30 s after its end | Checked only at the end of a local run | `leak`, from the task logs |
| Cache copies, their promotion, early recomputation, failover | No evidence that a run used them | Required features: a `.cache` file without a marker; a marker in a later scan; a finished task that starts again after 0.5 to 1 leases of its worker's silence; another member that answers after a fault of the leader |
| The scheduler's resource use stays level | In a group, the samples were of whichever member had started last, so a change of its role looked like growth (64 to 82 descriptors) | At first the maximum over the members, which hid a follower's leak. Now each member is sampled, the probes' answers show its role, and the leader and each follower are judged separately |

That an early recomputation replaces no bytes before its holder is lost is checked only in the simulator: a history does
not show when the scheduler declares a loss.

## The exception to the disk limit

At `df242f7`, every scan over `--disk-limit` was a violation. The product cannot meet that, because it samples what tasks
write ([disk-limit.md](disk-limit.md)). `c368df4`, `57ab262` and `af7ea93` then accepted more than sampling explains. A
model instance that wrote none of them narrowed the exception. It applies only with `--tight-disks`, on the workers with
the smallest limit, and to tasks without a `disk` hint; replicas alone never have it.

| | After those commits | Now |
|---|---|---|
| Which attempt explains an excess or its own restart | Any, even one that had written nothing | One that has logged the start of its writes |
| Size of the excess | Any | At most what those attempts write, and 512 KiB in all. None from a limit of 32 MiB on, which has a margin |
| Duration | As long as any such attempt ran | 1 s of successive scans, plus the time that the worker process is stopped |
| `test_task_that_needs_nearly_a_whole_disk_runs_after_sole_copies_have_moved` | Five tasks could explain an excess, and `needless_rerun` was ignored | Only an attempt of `large` that is then repeated. Two new cases give `large` a hint, and allow no excess and no restart |

`test_checker.py` plants a violation of each of the first three rows.

A model instance that did not write the bound in bytes (`1acd8e2`) reviewed it. It accepts no history that the preceding check
rejected. From a limit of 32 MiB on it equals the check at `df242f7`, and below that it is weaker. The test with 10 MB disks
writes too little to pass its 4 MiB bound. With 2.5 MB disks, two tasks can write more than 512 KiB on a full worker that is stopped
or late, so that run can fail by chance. Such a failure is a real excess, and the bound stays.

## The promises

The sources are the original design, the README and `docs/`. A check is a kind of violation that `check_history.py`
reports; `test_checker.py` plants each one.

| Promise | Check | Judged from |
|---|---|---|
| A consumer gets exactly the saved bytes, for files and directories | `wrong_input`, `wrong_result` | Each task verifies its inputs, and passes errors on in its outputs |
| Nothing of a failed or uncommitted attempt is read | `wrong_input` | The attempt in the header, and the producer's exit |
| Nothing superseded is read, and no consumer mixes two attempts | `superseded_input`, `wrong_input` | Headers |
| After a rerun with other bytes, finished consumers rerun and results are replaced | `wrong_result` | The versions in all results against those that any task read |
| A corrupt replica, or a worker that returns with an old or empty disk, changes no result | The same | The faults `corrupt`, `revert` and `wipe` |
| A second put is refused, and the first bytes stay | `second_put`, `wrong_input` | 15% of the tasks put twice |
| Needed data is kept or remade, and every job ends | `hang`, `unexpected_end` | Client |
| Losses and full disks use no retry | `unexpected_end` | No task has a spare retry |
| A consumer fails for a missing input only if every holder, and at least two, had a fault; the error names it | `unexpected_end` | Replica lifetimes, the fault log |
| `[files]`, uploaded results and `rerun = "never"` are on two workers before they are read | `single_copy` | Replica lifetimes |
| A `never` task whose outputs were read does not rerun | `forbidden_rerun` | Task logs |
| Eviction never takes a last copy; a surviving copy is used; a slow or lossy link or a slow disk is no loss | `needless_rerun` | A rerun needs a loss on a holder, and no healthy holder |
| An intermediate goes after its last consumer | `late_delete` | Replica lifetimes, with 10 s of allowance |
| 30 s after a job ends, no reachable worker holds a file of it | `leak` | Scans. At the end also open files and processes |
| A returning worker deletes before it starts a task | `leak` | Each task lists its worker's `jobs/` |
| No worker passes `--disk-limit`, except briefly through a task that writes more than expected | `disk_limit` | Scans and task logs; see [the exception](#the-exception-to-the-disk-limit) |
| A scheduler outage or a step of the clock reruns nothing; one submit is one job | `duplicate` | Task logs |
| Two attempts of a task never run at once | `overlap` | A record every 100 ms |
| A drain reruns no finished task, and ends with exit code 0 and an empty directory | `needless_rerun`, `failed_drain` | Exit code, scan |
| No object byte passes through the scheduler | `scheduler_traffic` | Its received bytes, from proxies or the interface counter |
| A result appears only complete, and no partial download stays | `wrong_result` | The directory after each killed collector, and at the end |
| A finished job's results survive a power loss of the client | `wrong_result` | On real machines only: the results are read after one |
| A finished resume leaves every result intact and current, and none mixed | `wrong_result` | Lineages and versions |
| A resume runs only what a result that is not current needs | `needless_rerun` | A model of the manual's rules, on the results that the client read before |
| Only a nondeterministic task fails a resume, and not twice in succession | `unexpected_end` | Errors, headers |
| Disk use, descriptors, processes and memory stay level | `growth` | `/proc` and directory sizes |

These promises need a set-up that random load does not produce, and have scenario tests only: damaged, outdated and
foreign journals; full, failing and hung disks; tasks that write to their inputs or kill their workers; frozen time and
`timeout`; a job that cannot fit; branches that go on beside a task that has used up its retries; a returning worker that
serves nothing before its cleanup; one download per worker; and peers without the secret.
