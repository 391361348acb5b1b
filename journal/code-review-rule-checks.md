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
0.2 s. It now [retries for the absence timeout](stored-copies.md). `test_unmounted_store.py` fails without that. A mount that is missing for longer
still costs the output.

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
