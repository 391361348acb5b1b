# Review of the checks that the rules after 0.5.0 changed

A model that wrote none of the changes read the commits from `7c763339` to `935cdce2` that changed `tests/faults`, `tests/simulation` or
`tests/unit/simulation`. For the other deleted tests and scripts it mostly compared names and docstrings with those of the new tests.
It also made the edits in the first table, which nobody else has reviewed.

## Weaker, and restored

| Commit | Check | What could pass | Edit |
|---|---|---|---|
| `8a13b32a` | `observe_space_wait` | A job on minimal disks could wait for space until the simulator cancelled it. Six tests of `admission_test.cc`, such as `JobWithIrreplaceableInputsSurvivesALossOnMinimalDisks`, did just that, and passed with a job that never finished | Such a job may wait only beside another job, or for what its hold keeps. The six tests have a store and expect `finished` |
| `e7eb2c05` | The removal of a stored copy | Any `corrupt_transfer` fault excused giving up an intact stored copy, even the last one of a `never` output | No excuse for the last copy of an irreplaceable object. Reading it led to the bug below |
| `8a13b32a`, `e7eb2c05` | `may_be_unrecoverable` | Faults of any two workers excused the loss of any protected object, as in 0.5.0. A damaged stored copy did so for ever, even after a repair | Each copy of the last protected set must have had a fault |
| `8a13b32a` | `IrreplaceableOutputAwaitsASuspendedReceiver` was deleted | No test had a second holder that is suspended | `NeverOutputIsNotSavedWhileItsOnlyReceiverIsSuspended`, over three absence timeouts |
| `bf6bbc6f` | The tests of `reruns_log_readers` were deleted | Any change of a flag that stored jobs still have | `log_readers_test.cc` |

The first edit made 5 of 3,000 seeds fail. That was first put down to losses, and the check was relaxed for any fault of a worker. The guess was wrong: the
[choice of the serial order](protected-objects.md#the-serial-order) was at fault. Now only a job with a rerun is judged by its remaining peak, as in the guarantee,
because minimal disks are sized for a run without one.

**The bug.** One worker without the mount of a `file://` store, or two, made the scheduler give up the only copy of a `never` output within
0.2 s. It now [retries for the absence timeout](stored-copies.md). `test_unmounted_store.py` fails without that. Since `13817b59`, only a worker that
sees the marker of the store can report a copy as missing, so a mount may be missing for any length of time.

## Still weaker

| Commit | Check | What can pass | Why it stays |
|---|---|---|---|
| `8a13b32a` | `observe_space_wait`, `describe_fit` | On minimal disks, a job waits without end beside another job (`--hold --minimal-disks`, seed 230) or for what a hold keeps | The accepted cost of the rule, without a store |
| `8a13b32a` | `DiskDemand` | The peak includes the protected objects that a rerun could read | The accepted cost of the rule. Minimal disks have that size |
| `8a13b32a` | `has_adopted_never_task` | After such an adoption, a job waits or fails for space although its whole peak fits | A takeover must adopt these outputs even ahead of the order. The remaining peak still counts |
| `8a13b32a` | `may_be_unrecoverable` | One fault destroys an input file that never had two copies | By rule, an upload does not wait for them. `check_protection` demands them only on large disks with a known peer |
| `8a13b32a` | Two expected rerun counts | 2 instead of 1, and 7 instead of 2 in `AdoptedOutputStaysWhileARerunIsOpen` | No mirrored copy spares these reruns. Both counts are still exact |
| `e7eb2c05` | The removal of a stored copy | Any `corrupt_transfer` fault excuses it for an object that can be recomputed or has a replica | Two corrupt downloads look like a corrupt copy |
| `8a13b32a` | `NeverTaskWhoseOutputNoPeerCanCopyRunsAgain` | A `never` task whose worker has a closed data port for 300 s runs twice. It used to run once | It no longer does: [the task waits](never-task-repeats.md), and the test expects one attempt again |
| `8a13b32a` | `check_space_shortage` lost its calls for `disks_full` and `mirroring` | A needless spill, in a scenario with a fault or with tight disks | `check_store_order` covers only stable fleets |
| `8a13b32a` | `WorkerHost::receive_frame` | A worker with a time limit is told to keep its replicas at any time | `check_kept_replicas` still judges each case |
| `8a13b32a` | `JobThatAwaitsAWorkerKeepsItsHolds...` | The transferred bytes are compared in whole megabytes | A further copy of the download still fails it |
| `7f99eae9` | `find_holder_silence` | A rerun beside the replica of a discarded attempt on a disconnected worker | The scheduler has deleted that replica, so the history is correct |
| `7baa9667` | The pinned scenarios | One lost worker fails a job through a rejected rerun | The rule that a `never` commit is final. The pattern still matches each message of a lost irreplaceable object |
| `9a11b567` | `test_refused_allocation_...` | A task whose `fallocate` a small disk refuses fails, where it used to move to a larger disk | The text of stderr no longer counts. The changelog has the upgrade step |
| `f4202ad0` | `list_stray_files` | A needless backup of any result | `test_replaced_files.py` checks that without faults |
| `9a11b567`, `f2ff6a9f` | `logged_task.py` | No fault test writes to the source of a put in place | That now fails the attempt, which `test_put_sources.py` checks without faults |
| `7baa9667` | `resume_waits_for_absent_worker_after_restart` was deleted | The resume no longer fails, but the manual now states its wait of 10 minutes, which the script called needless | Only a store removes the wait |

Nothing checks how soon a lost copy of a protected object is repaired in a random scenario. Only fixed scenarios do.

## Not weaker

| Commit or tests | Change | Verdict |
|---|---|---|
| `92305385`, `2317297f`, `3c685f63`, `ab0bc628`, `14267170`, `83fde33f`, `a1fa7e14`, `935cdce2` | New models, modes and tests | Equal or stricter |
| `8a13b32a`: the checker | No excuse for mirroring, thinned or absent objects. Protection is checked at each commit and delete, and a `never` commit is final | Stricter |
| What `7f99eae9` and `a2ead1d2` had excused | `is_lost_after_stop` is gone | Regained |
| What `26e31b3c` and `64d7aeb6` had given up | `AnotherJobWaitsForTheSpaceOfAHeldOutput`, `SecondCopiesFillTheOnlyDiskOfAnotherMachine` and `LargeInputFileGetsACopyOnAMachineThatJoins` | Regained. A job without a store still waits without a timeout |
| `8a13b32a`: `check_storage.py`, `test_checker.py` | A drain may no longer keep the outputs of a job that mirrors | Stricter |
| `8a13b32a`: the tests of mirroring, third copies and omitted workers | `protection_test.cc`, in the scheduler's and the simulator's tests | Follows a rule |
| `planted_bugs.toml` | Nine new ones, and one gone with its stall step. Each applies; the review did not run them | Equal or stricter |
| The harness's `--protect=worker`, and `none` in `050b9e99` | The workers share a machine, and 0.5.0 made two copies there too. The tests with `none` have one usable worker, or need one copy to lose | Equal. Zones are tested only in the simulator |
| `7baa9667`: `test_drain_repeats_no_task` | Five workers for the drain by command, because it now waits for two peers | Follows a rule, which `test_drain_keeps_its_copy_until_a_second_peer_joins` checks |
| `050b9e99`: the blocked submit | It exits, and the test checks that a resume adopts the finished task | Follows a rule |
| `b73c346d`: `test_report_of_another_full_device_...` | One attempt instead of 11 | Stricter |
| `b73c346d`: the leftover writer with a put, the tests and scripts of exit codes, wrappers and puts | `test_put_sources.py`, `test_background_exits.py`, `test_wrapped_commands.py` | Follows a rule. The `grep` filters and the killed helper fail by it |
| `8e9d4b36`, `414b3450`, `67d1303e` | A further case; an empty `[external]` table; types | Equal or stricter |
| `4094bb13`: nine `test_resume_*` files, the hung mount, and their scripts | Declared inputs are in `test_external_*.py`, and overwritten files in `test_replaced_files.py` | Follows a rule. An undeclared path is no longer tracked |
| `bf6bbc6f`, `2bc6558f`, `489bb366`, `1d788a83` | Each deleted script has a test of a refusal, a backup or a wait | Follows a rule |
| The other scripts that `7baa9667` deleted | Three were run again and pass, as does seed 3000432352. Two no longer get past their setup. Six seeds are pinned, but have new histories | Follows a rule |

## Lines that a later commit dropped

A script listed each line that one commit added and a later one removed, or that one removed and a later one restored. The only accident found
was the call of `fail_pending_descendants`, which `8a13b32a` dropped and `f4202ad0` restored.

## Second review: skips, I/O threads and the model of risk

Another model, which wrote none of the changes, read the changed and deleted checks from `ea5fe156` to `5e991111`, and those of `9a34a4ee`, `cbfb9b18`,
`071c26e0`, `da585693`, `13817b59` and `49951e48`. It built nothing and restored no check. Its seeds ran on `6449b50a`.

### Weaker

| Commit | Check | What can pass | Judgement |
|---|---|---|---|
| `26d70d3a`, `4aa9a4b8` | `observe_space_wait` | On minimal disks, a job with any rerun waits without end, if its remaining peak exceeds the disk. The checker does not ask whether the rerun or the scheduler's order made that peak | It matches the [promise after a loss](../docs/scheduler-core.md#the-promises-in-rare-cases). It was added for seed 481 of `--minimal-disks`, which now finishes. No job waits in seeds 0 to 1,099, so try to remove it |
| `26d70d3a` | `DiskDemand` | The remaining peak includes the stored results of a `never` task that awaits its second copy, so more waits and failures for space are excused | Those bytes cannot be freed. The whole peak, which sizes minimal disks, is the same |
| `2f35fd07`, `26d70d3a` | The liveness bound | In a scenario with a takeover, every job may take one more absence timeout once a crashed holder of a `never` output has a new directory | The rule makes a takeover wait. The bound should grow only for the job that takes over |
| `9a34a4ee` | The liveness bound with a store | Each lost or corrupt stored object adds an absence timeout, even if it can be recomputed. A needless wait for such a copy passes | The rule covers only the last copy of an irreplaceable object |
| `9a34a4ee` | The removal of a stored copy | The scheduler gives up the intact copy of a stale task | A rerun replaces those bytes |
| `cbfb9b18` | `observe_space_wait` | On minimal disks, a job may wait in any scenario with two jobs, even after the other has ended | `describe_fit` still counts only live jobs |
| `cbfb9b18` | Six tests of `admission_test.cc` got a store | None of them runs a job without a store through a loss on minimal disks any more. Random seeds still do | Without a store, those jobs no longer fit. The tests now demand `finished` |
| `58afc742` | `test_rerun_of_another_width_rolls_all_chunks_back` | With a results URL, an unchanged resume may repeat any task. The results must stay the same | The exemption hides a bug, which `changed_width_repeats_exported_tasks` shows. Remove it with the fix |
| `8c0010e5` | `SchedulerHost` drops the heartbeats before a Welcome | No seed renews a lease before its Welcome, so the random checks of promise 5 never see that | Fixed tests cover the worker, the core and one restart on real processes. None has a new leader of a group whose restore outlasts the lease |
| `de8c75bf` | `simulated_rollback_fails_job_that_fits` and `simulated_takeover_repeats_download` were deleted | Two open bugs have no test | Their seeds showed nothing. The README lists both, and each needs a fixed scenario |
| `de8c75bf` | `simulated_drain_keeps_needless_replicas` and `simulated_jobs_that_fit_deadlock` were deleted | Neither has a regression test | The first fix was concluded from the code. The second job no longer counts as fitting, which is no fix |
| `4366763f` | `survivor_lacks_acknowledged_job` first gives the survivor a record | If the survivor has none, three empty journals start without a confirmation and lose the job. No script shows that | The script still shows its own bug, and the README states both cases |
| `cfbf600e` | `TaskThatOutlastsItsEstimateReachesAWorkerOnWhichItCanEnd` has a new workload | A regression on the old one, with 600 tasks and a window of a sixth of a worker's time | It allows 2 repeats of 100 tasks, where it allowed 30 of 600. Both workloads should run |
| `ba9564cf` | Three tests of temporary files set `copy_inputs` | They test deletion only without the constant path, which is the default | The same sandbox is deleted in both cases |
| `aefddba0` | The test of flushing the oldest connection first | The order of flushes | I/O threads flush every connection, without a deadline |

### Not weaker

| Commit | Change | Verdict |
|---|---|---|
| `58afc742` | An absent object needs no holder, sync or protection | Follows a rule. The checker compares each commit with what the task wrote, so a present output cannot pass as absent. `skip_checks.cc` adds checks |
| `58afc742` | The example's reference is a shell script, and it has 17 results | Equal. The reference no longer shares the job's commands |
| `5693d6c9` | A second discard for space | Follows a rule. It must have more bytes, which only a formerly absent output causes |
| `d979397c` | A removed stored copy no longer counts as protection | Equal. The removal itself is still checked |
| `2f35fd07` | `check_repeat_of_never_task`, one attempt behind a closed port, and an ephemeral holder in `UnrelatedAbsenceTest` | Stricter. Two new tests cover the holder that crashes |
| `4aa9a4b8` | A store outage in `JobWithAStoreDoesNotRestoreTheEvictedOutputOfAStaleTask` | Equal. It keeps the loss that an early spill would prevent |
| `1cef51cc`, `0ad155cf` | The model of risk | It changed no earlier test of loss limits, second copies or drains |
| `aefddba0`, `69c0c983` | The tests of the event loop and of leases | Equal. `DeclaresNoWorkerLostWhileInputIsUnread` saturates an I/O thread, with the same bounds. The release of frames has a new test |
| `eb30de2f` | TSan omits five programs and the seeds | Equal, because a guard aborts them if they start a thread. ASan runs every timing of two sweeps again, and the group keeps its 40 seeds |
| `b3738748` | Missing servers fail the tests, and six checks of clang-tidy are off | Stricter. The six came under `bugprone-*` with the move from version 19 to 22 |
| `9a34a4ee`, `13817b59`, `49951e48`, `071c26e0` | `may_be_unrecoverable`, the unmounted store, and a planted bug's line | Equal or stricter |
| `da585693` | The histories of buckets | New, with planted violations. The defaults of `chaos.py` are the same |
| `71020cf2`, `2b9a1835`, `74b58094`, `4e22aa9f`, `a954a513`, `5e991111` | The scripts of fixed bugs were deleted | Each fix has a new test. That of idle connections is only a unit test of the listener |
| `73e005c2`, `7e733fcc`, `5e3746b5`, `34f0d2bb`, `3a1696d3`, `6449b50a`, `8c0c5eeb` | Names, limits, a count and moved fixtures | Equal |

### Seeds

| Options and seed | Result |
|---|---|
| `--optional-outputs --minimal-disks`, 6462, 6582 and 6654 | They pass. Of seeds 6200 to 6999, only 6473 waits: `simulated_never_output_blocks_job_that_fits`. A `never` task runs before the task at the peak. The trace does not show whether the serial order or a start ahead of it is the cause |
| `--store --minimal-disks`, 7400237 | It passes, as do 7400000 to 7400899. `confirm_loss` still gives up a copy after two corrupt downloads, so the README lists the needless rerun |
| `--store`, 471160 | It fails, and the check is wrong. One of three workers has joined, a task has overrun its disk, and the spill follows 2 s later. Promise 6 covers only a stable cluster with enough space. `check_store_order` should not count a fleet as stable before all workers have joined |

### Code

The model also read the renewal of leases before a Welcome (`aefddba0`, `8c0010e5`, `69c0c983`) and the skips in the core (`58afc742`), for a lost output,
two concurrent attempts and a hang. It found none. An early acknowledgement extends only a running lease of the journaled epoch, waits for its ticket,
and postpones every loss by the longest lease granted. A skip waits for all inputs, so a lost input is recomputed even for a task that is then skipped.

## What became of the second review's weaker checks

A third model made these edits, and the [third review](#third-review-backup-attempts-and-large-jobs) has read them.

| Check | Now |
|---|---|
| `observe_space_wait` and reruns | **Not restored.** Without the exemption, seed 2966 of `--minimal-disks` waits: a lost output of 52 MB has to be recomputed beside 42 MB of protected outputs of later tasks, on disks of 92 MB. No order of the remaining tasks avoids that. With the exemption only for unfinished reruns, seeds 1764 and 2052 of `--hold --minimal-disks` wait, in which the job has had reruns |
| `observe_space_wait` and other jobs | Only a live job excuses a wait. That exposed seed 436 of `--hold --minimal-disks`, in which a `never` task is repeated after a loss. The promise after a loss covers it, so **a saving task with a lost attempt now counts like a rerun**. A takeover's adopted `never` task also excuses a wait, as it did through the second job |
| Liveness after a crash of a holder | Restored: only the job that takes over gets the absence timeout. Each job's end is compared with its own bound |
| Liveness with a store | Restored: only a damaged copy of an irreplaceable object adds a timeout |
| Leases before a Welcome | `--slow-restarts` models the restore and the backlog of `Hello` frames, after crashes and failovers. It is a mode of its own, so the other seeds keep their histories. The model has no tickets: a leader acknowledges until it is deposed. Seed 1 catches the planted `early_ack_revives_lease`, which 600 seeds of the default mode miss. 600 seeds do not notice if either call of `record_renewal` is removed, probably because the missing ticks start a grace period too |
| The workload of `cfbf600e` | Both run |
| Temporary files | `test_temporary_files.py` tests both kinds of working directory |
| A resume with a results URL | The exemption went with the fix of its bug |
| `check_store_order`, seed 471160 | A spill is allowed only while a worker has yet to join **and** a disk is over half full |
| `DiskDemand`, the stored copy of a stale task, the order of flushes | Unchanged: each follows its rule |
| The six tests with a store, and the deleted `simulated_*` scripts | Unchanged |

The new seeds for these edits found [one hang](bug-never-task-overtakes-blocked-task.md).

## Third review: backup attempts and large jobs

A model that wrote none of the changes read the changed and deleted checks from `c6de5f77` to `a1d39a2f`, and those of `f406cd59`, `36458f62`, `b6723b4a`,
`c6de5f77` and `8c0c5eeb`. It ran no seeds of the scheduler's simulator and no sanitizer. Nobody else has reviewed its edits: the fix below and two restored checks.

### The second review's 15 weaker checks

| State | Checks |
|---|---|
| Restored (6) | Both liveness bounds (`aa10652f`), the resume with a results URL (`5a809279`), and the workload of `cfbf600e`, temporary files and leases before a Welcome (`79193742`). The last has no tickets |
| Partly restored (2) | `observe_space_wait` with two jobs, which gained the excuses below. The survivor without a record: `ae20ee05` asks for a confirmation unless it has stored nothing, and no script shows that rest |
| Unchanged (7) | `observe_space_wait` with reruns, `DiskDemand`, the stored copy of a stale task, the six tests with a store, both rows of deleted `simulated_*` scripts, and the order of flushes |

### Weaker

| Commit | Check | What can pass | Judgement |
|---|---|---|---|
| `ae20ee05` | `has_single_survivor` in `random_faults_test.cc` | Any wait of three journals without records, even of three new members | **Restored**: exactly one of them must have a generation, and 1,050 other seeds pass. CI's 40 seeds have no wait at all, so only `journal_comparison_test.cc` covers the rule there |
| `79193742` | `observe_space_wait` | On minimal disks, a job waits without end if it has adopted a `never` task, or if a saving task has an attempt that neither failed nor committed. The latter includes a drained or dropped attempt | The promise after a loss covers a lost attempt. `describe_fit` must still show that the rest does not fit |
| `79193742` | `check_store_order` | A needless spill while a worker has yet to join and a disk is over half full | Promise 6 covers only a stable cluster |
| `7c245f2c` | `test_mass_restart.py` has 30 outputs per task instead of 100, and cuts at 1,000 bytes instead of 2,000 | Under a sanitizer, a fault that only 100,000 replicas or the longer `Hello` show | The workload shrank in the commit that fixed its failure. `4ea6472d` **restored** it for the plain build |
| `dace1614` | The test of a task that outlasts a pool's workers expects a failure | Such a task fails although a worker with a longer limit could run it | The failure follows a rule, but its exception has no test. The old test ended on such a worker |
| `0281a1af` | `OutputsWhoseConsumerStartsLateAreCopiedAtOnce`, which `0d8bc42e` had added, has a new workload | One rerun after the loss of one worker. It demanded none, for each of five workers | An output that commits before the job has a forecast gets no early copy. The old workload no longer runs |
| `5890febd` | `test_number_with_leading_zero_fails_call` reads `-0x10` instead of `0` | A refusal of a plain `0` | **Restored**: it reads both |

### Not weaker

| Commit | Change | Verdict |
|---|---|---|
| `acee6bab`, `9a4a7834`, `af5809a0` | A dropped attempt is exempt from the checks of single execution, memory and `is_partial` | Follows a rule. Only a task with `speculate` has one, and it must stop and never commit. Stricter for the other tasks, whose commit must be of the current attempt |
| `aa10652f` | The liveness bounds | Stricter |
| `5a809279`, `d396c4a4`, `16e6c869`, `4fefda82` | Two scripts of fixed bugs were deleted | Stricter. The first lost its exemption in a test, and the second has a unit test |
| `f33f987a`, `3a1c48a2`, `4e1e171a`, `8a61eab3` | `constant_directory`, and a wrapper with a container | Follows a rule. Each deleted case has a test of the new one |
| `79193742` | `test_disk_limit.py` stops the event loop only in `epoll_wait` | Equal |
| `5890febd`, `1c4718e0`, `e9fc144a` | Three refusals of WDL became features, and staged files are counted by content | Follows a rule |
| `6b66c7a9`, `8379642e`, `7c245f2c` | A snapshot's bytes and the CRAM files are compared, and the Slurm script of `c6de5f77` has a test | Stricter |
| `8c0c5eeb`, `40810db4`, `b08faa94`, `8fc42fe7`, `cd6a08a4`, `6e854d12` | A limit, names, new tests' own jobs and new modes | Equal |
| `b6723b4a` | None | Its fix has no test of its own. Only the race of three exports shows the bug, by chance |

The other commits only added tests.

### Code

The model read the backup attempts, the replay of a finished job's receipts, the concurrent collector, the parallel compiler and decoder, the table of objects,
the snapshot in parts, aborted tasks, the exports and the runner of WDL. It did not read WDL's compiler. It found [one bug](bug-relative-link-from-constant-directory.md).
Two generated jobs had the same definition digest as with 0.5.0: TOML with 630,000 inputs, which are matched in parallel, and JSON Lines with 120,000 tasks and forward references.
