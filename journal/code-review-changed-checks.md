# Review of the changed tests and checkers

A model that wrote none of the changes compared `722ee2e` with `264b49a`. It only read the code. Another model then made and ran
the edits, and wrote the last column and the last section.

## Weaker

| # | File or test | Change, and what can now pass | Smallest edit that restores it | What was done |
|---|---|---|---|---|
| 1 | `has_room_for_two_copies` in the simulator's checker | `has_minimal_disks` used to forbid that one fault destroys an irreplaceable object. Now the doubled peak of a job with an inexact hint must fit too. That was meant for `--hold`, but also exempts `EarlyCopiesYieldTheirSpaceBeforeThoseOfIrreplaceableObjects` and `MirroringJobKeepsTheInputsOfAPossibleRollback`. They assert only an empty violation, so they can pass after the loss that they test for, or with a cancelled job | Return `!may_exceed_disks \|\| has_minimal_disks`. In `add_held_jobs`, clear `has_minimal_disks` for a job whose reordered peak exceeds the smallest disk | Done as proposed. Both tests pass |
| 2 | `PinnedScenarioTest.JobsWithHoldsOnMinimalDisksSurviveOneLoss` | Its seeds failed the rule that 1 relaxes for `--hold`. It asserts only an empty violation, which a reordered job may now also have after a loss | Also expect that no job's errors contain `replica_count=0` | Done, for every pinned scenario on minimal disks. They pass |
| 3 | `test_reference_is_read_a_few_times_for_many_tasks` | Any number of reads is a skip if one page of the whole machine was migrated or evicted. On a loaded machine, a worker that rereads for every task may thus never fail | Replace the skip: repeat the job while the counters have changed, and fail if the third run still exceeds 5.5 | Done, with up to eight runs, as bursts of compaction can outlast three |
| 4 | `check_drains` | Exit code 0 with files left is excused by any overlapping fault, even a scheduler kill or a slow link. The documented exception needs a lack of peers. `test_checker.py` has no row for it | Excuse it only if fewer than two other workers are `is_healthy` during the drain. Add the row `(0, {"1": 5}, "kill scheduler 41 49", {"failed_drain"})`, with two healthy peers | In part. Exit code 0 with files still needs an overlapping fault, and now also fewer than two healthy peers, tight disks, or a partition, hang or pause since six leases before the drain. The scheduler may then suspend or not hear a healthy peer, which the history does not show. Three rows added |
| 5 | `WorkerHost::run_effect(Exit)` | The scheduler's own `keeps_replicas` excuses any files. A scheduler that set it in every drain would pass this check | When the flag arrives, expect that the drain came from a signal, and that a file on that disk is an upload or a `rerun = "never"` output | Done. The signal is checked in `WorkerHost`, and the listed replica in `check_kept_replicas` |
| 6 | `test_drain_repeats_no_task[signal]` | Workers that keep files are restarted at once. The job no longer has to finish without the drained workers, so a kept last copy can go unnoticed | Keep this case, and add the original assertions without a restart on five workers, so that two peers remain | Done: the case `signal-5` |
| 7 | `absent_objects` in `may_be_unrecoverable` | If any worker is absent at a takeover, every adopted object without a healthy holder is exempt from "one fault cannot destroy it" for the rest of the job, even after it has two copies again | Erase the object from the set once `count_durable_copies` is 2 | Done as proposed |
| 8 | `Simulation::get_deadline` | Every scenario with an empty or stale disk gets 30 times the missing-input timeout more, 600 s by default, even if no worker was absent | Add it only once a `WorkerRecord` has had `is_absent` for a worker id that a fault has replaced | Done: `has_replaced_absent_worker` |
| 9 | `JobRestoresItsSecondCopiesAfterAShortage` | The loss moved from 40 s to 60 s, so the copies may take 20 s longer. No reason is recorded | Use 40 s. If the further stall steps delay the job, record that delay and keep the old interval from the shortage's end | 40 s again. It passes |
| 10 | `HeldJobRestoresAnEvictedCopyOnce` | A new skip for the hostile policy, which ran before | Skip only the expectation of `bytes_transferred`; keep the violation and the second job's state | Done as proposed. It passes |
| 11 | `k29_restart_discards_syncing_attempt`, replaced by `RestartKeepsAnAttemptThatIsSyncing` | The script forced the eviction and the restart. The replacement is a random scenario that asserts neither, and no run is recorded in which it fails on the present core without the fix | Show once that it fails without `is_unsaved_original` in `retention.cc`. Otherwise keep the script, and let it go on when the eviction does not occur | The suspicion was right: the test passes without `is_unsaved_original`. The new `CommandsTest.OriginalOfASyncingAttemptIsNotEvicted` fails without it. It covers the eviction, not the restart |
| 12 | `k4_one_copy_while_peer_is_suspended`, replaced by `IrreplaceableOutputAwaitsASuspendedReceiver` | The script failed whenever the consumer ran with one copy. The replacement looks at one second of the first suspension. No test covers the later suspensions or the event `single_copy` | Continue `fail_downloads` until just before the absence timeout and expect `finished() == 0`; then expect the event | Done, with an absence timeout of 12 leases, which ends in the third suspension. The event is expected after corrupt downloads, as in the script. After unreachable ones the holder is suspected next and the attempt is discarded, so that case expects only that the task does not finish |

## Not weaker

| File or test | Change | Verdict |
|---|---|---|
| `.ci/run`, `Makefile`, `hold_minimal_disk_seeds` | Further suites | Stricter |
| Stall watchdog | A run that passes with a pause is repeated, and skipped after three. A failure is final | Stricter |
| `wait_for_command`, group simulation, `RemovesGarbageOnly`, `sandbox_pool_test.cc`, `test_cli.py`, `log_test.cc`, `policy_test.cc` | Exemptions removed, or assertions added | Stricter |
| `must_keep_for_takeover`, `check_adopted_tasks`, the excuse of `disks_full` on tight disks | Drains excuse nothing; the others are judged per task or object | Stricter |
| `cmake/vptr_check.cc` | Omits only the checks that cannot run and would report a valid object | Equal |
| `logged_task.py`, network namespaces, `delete_test_files`, renamed calls, `version=3`, planted bug `evict_last_copy`, `is_live_` | Harness or interface only | Equal |
| `has_reported_copy` | Corrects a false report; the omitted outputs must still not fit | Equal |
| `HANDOFF_CHECK`, `invariants.cc` | None removed; `invariants.cc` is unchanged | Equal |
| `worker_replaces_user_files_in_directory`, replaced by `test_user_files.py` | Four names, with contents and modes | Stricter |
| `is_delete_allowed`, `rewritten_tasks` | `kReleased` has the old exemption of a job that is short of space. `kRewritten` and a paused drain as a holder are new | Follows a documented change |
| `cancel_waiting_job`, `check_held_task` | A job that does not fit may wait; a saving `never` task survives a hold | Follows a documented change, but see 1 |
| `JobThatAwaitsAWorkerKeepsItsHolds...`, `stall_test.cc`, `MirroringJobRestores...`, `TakeoverDoesNotRelyOnACopy...` | Waits for space, full hints and restored copies | Follows a documented change |
| `test_collect.py`, `test_resume.py`, `result_directory_test.cc`, `json_lines_job_test.cc`, `server_test.cc`, `health_test.cc`, the replaced test of an attached resume | New states, refusals, order and deferred removal | Follows a documented change |
| `blocked-grep` | `\|\| true`; an unguarded `>(grep ...)` that used to succeed can now fail a task | Follows a documented change |
| The three scripts of an outdated journal, replaced by `test_journal_conflicts.py` | The tests also collect the job's result, but need `--confirm-journal` | Follows a documented change. The scripts still show that one worker stops the current scheduler, and one stays as an expected failure |
| `check_unadmitted_attempt` | One discard per task, also across scheduler restarts | Stricter |
| `input_linker_test.cc`, `test_signal_at_the_start_of_local_run...`, `test_resume_random.py` | A blocked writer, a narrower wait and `printenv`; the same assertions | Equal |
| `cache_copy_test.cc`, the simulator's `SyncReplica` | A durable replica is verified again | Follows a documented change |
| `add_takeover_faults` | Adds no faults if the predecessor waited for space until the deadline | Follows a documented change |

## Promises

`docs/guarantees.md` only gains sentences. These changes allow more than before:

- A job that fits now waits without end behind one that needs a larger worker or a client. Before, that job gave up its copies for it.
  Only `docs/scheduler-core.md` says so.
- A worker that got a signal may exit with code 0 and keep its files, and an idle worker may stay.
- The peak of a job with directory inputs has a new exception: a directory in a sandbox is booked only once it exists.
- An outdated journal starts again after `--confirm-journal`.

All four are now in `docs/guarantees.md` or `docs/workers.md`.

## New tests

Each asserts something, directly or through an exit code or a wait; see 2 and 11 for those that may not fail. The overlay case of
`test_failed_writeback_of_a_deleted_file_discards_the_attempt` is skipped by the worker's own log, so also if a bug disables overlays.
The scripts of `tests/known_bugs` fail only in their setup, by design.

## Result

No restored check failed: the simulator's unit tests pass, as do CI's seeds (3,000 each with the default and the hostile policy, and 600
each with `--hold`, `--minimal-disks` and both). These runs had no sanitizer. Only 4 and 11 were seen to reject a planted violation.

Two seeds of `--hold --minimal-disks` that had failed before the review still do: 800002585 in 8 of 12 timings, and 800005296, which has
no fault, in 2 of 12. After a takeover, a task fails because an output with `rerun = "never"` that it needs has no copy. That was
[a loss](bug-rollback-input-deleted.md), and is fixed.

Check 4 was later narrowed: a hang or pause of a third worker excuses nothing, and the scheduler's silence only within a lease of the drain.
It cannot return to its old form, because a signaled worker without two peers now keeps its second copies on purpose.

## Second review

A model that wrote none of the changes read those after `f01f393`, and also `a16fbf2`, `6ba1f1b` and `c95bb63`.

| File or test | Change | Verdict |
|---|---|---|
| The tests of the two warnings of `--only` | Removed, although both warnings remain | Weaker. Restored, and they pass: `test_submit_with_only_warns_...` and `test_only_warns_about_outdated_results_...` |
| `check_kept_replicas` | After any shortage, every descendant of an input file or a `never` output could be kept | Weaker than the documented rule. Narrowed to ancestors without two copies; CI's seeds pass |
| The other tests of `--only` | They move results away or add the named arrays, and check the same lineage | Follows a documented change |
| `6ba1f1b`, `c95bb63`, `may_lack_peers` | Fewer excuses and skips. The expected failure of `c95bb63` is a regular test now | Stricter |
| `test_two_recoveries_...`, `test_damage_to_the_last_...`, `test_file_that_the_job_reads_...`, the mock `squeue`, `unreachable_worker_seeds` | Further cases | Stricter |
| `a16fbf2` | Waits for the one signal that the test has sent | Equal |
| `test_snapshots_and_graphs_do_not_accumulate`, four unit tests | The exact list of files gains `history` or `synced-position` | Equal |
| `test_cut_record_...`, `test_journals.py` | They omit `synced-position`, so that a worker still shows the loss. New tests cover that file | Equal |
| `fill_file_system`, `list_replicas`, `crash_worker`, the tests of `SIGCHLD` and etcd's sockets, shards, the third run of a known bug | Setup only | Equal |
| `attempt_test.cc`, `job_graph_test.cc`, `member_test.cc`, `input_linker_test.cc`, `disk_meter_test.cc` | A new effect, version or interface | Equal |
| Planted bug `reassign_within_lease` | Follows its line to another file | Equal |
| `container_ends_before_writer` | Narrowed to the open case. `test_container_of_a_shell_list_...` has the other | Equal |
| The two cases `killed-helper` | The command now waits for its helper | Weaker, and not restored: that fix was undone, and `killed_helper_fails_task` is an expected failure again |
| `free_space_test.cc` | One full disk refuses no graph while two members have room | Follows a changed rule |
| The put in a container with the machine's `/proc` | No leak check for that process, in which it aborts | Equal, except for that check |
| `lone_silent_worker_is_never_lost` | Replaced by a test that expects `disconnected`, not `lost` | Weaker, and not restored: it contradicts `test_only_worker_is_lost_only_once_another_is_heard` |

Every other removed script has a regression test that asserts the right result. For slow catch-ups, hung members and blocked disks, these
are unit tests of the cause, and no longer real processes.

`docs/guarantees.md` promises more: a waiting job gives up spare copies, and directory inputs are no exception to the peak.
`docs/scheduler-core.md` allows three failures where a job used to wait without end:
for space after two absence timeouts or during a drain past `--kill-after`, and for an input that no absent worker
can have. None affects a job whose peak fits the largest disk and whose inputs exist. It also now states that a stall may evict a last copy
that only a possible rollback would read, which happened before too.

`docs/guarantees.md` also gained four exceptions, so its own text is weaker: two attempts can overlap if the worker cannot pause one, a
task without `disk` can fail at half of a disk, some outputs stay during a rollback, and tasks that share an overwritten input run again.
These describe what the product already did.

## Follow-up

Both checks of kept files are [stricter now](simulator-checks-of-drains.md), and `time while read` has its case again. The put in a
container keeps its exemption: LeakSanitizer needs `/proc` to list the process under its own id, and the test exists for the case in which it does not.

| Test | Reverted | Result |
|---|---|---|
| `UnrelatedAbsenceTest` | The comparison with `first_unknown_job` | Fails |
| `test_process_of_another_user_fails_its_task_without_a_retry` | The timeout of 5 s | Both cases fail |
| `test_undeletable_sandbox_is_moved_and_deleted_later` | The move | Both cases fail |

## Third review

A model that wrote none of the changes read those after `9c0c5b9`. It ran process tests, but did not build or run the simulator.

| Commit | Change | Verdict |
|---|---|---|
| `335e793` | `test_swarm_outlives_a_member` needs one of up to eight broadcasts in which every member serves | Weaker, and not restored. The old wait was wrong, as a member that joins late owns no range. The fault and its assertions are equal, and a chain or a tree still fails. But a swarm that mostly leaves a member out now passes, and the failure that prompted the change was not examined |
| `74f33f5` | The swarm's idle timeout is 15 s | Equal: the unit test still checks both sides of it. It is now the only test of that bug |
| `39439b8` | Two tests restart the scheduler with a lease of 24 s | Equal: each delay keeps its share of the lease. The outage no longer exceeds the loss timeout, but `test_absent_worker_gets_the_whole_loss_timeout_...` checks that it does not count |
| `5fd46dc` | `check_drains`, `check_kept_replicas` | Stricter. A takeover now inherits `may_mirror`, which only the second check reads, and which follows the adopted outputs |
| `5fd46dc` | `check_rerun` accepts a rerun whose holders have served no peer since they were unreachable | Weaker, and not narrowed. The old check contradicted a rule that was documented before. The excuse is wider than that rule: any earlier rerun of a producer counts, and after a successful download one failure renews it until the next Welcome |
| `5fd46dc` | A requested drain and its signal count as two | Weaker by one drained session of a process that has really received both. The old count was wrong |
| `5fd46dc`, `5047c7a` | The simulated client reports no superseded push, and the store judges no unknown id | Equal: no check changed. `ReplicaStore::is_corrupt` does the same |
| `545f150` | Two attempts instead of 11 after another full device | A tighter bound. The deleted duplicate had also checked the last outcome. Later undone with its fix |
| `a8e6ff1` | `test_rejected_rerun_leaves_intact_results_current` lost its resume without `--only` | Weaker. Restored, and it passes |
| `06802fd` | The test of a removed warning checks that the other result stays current. Another job file replaces a kept result | Equal |
| `737eb4e` | The harmless `grep` filter runs no other program | Follows a narrower exemption in the product |
| `8737f70`, `994c1e8`, `add691a`, `98c10a9`, `ddf0ac3` | The member's probe, blocked directories, the job file's digest, the proxy's outage, the order of CI | Setup only |
| `8d05bb1` | `case x in x)` became `*)` | The old case expected the bug |
| `675576e`, `737eb4e`, `cc1c517`, `9953fdb` | Four scripts of known bugs | Narrowed to what is still open |

These promises are weaker:

- The peak of a job includes the `rerun = "never"` outputs that a rollback would read. A job that used to finish by evicting them can wait for space.
- A client whose transfers fail for 30 leases exits with an error, and a failed upload stops the job. Both used to wait for the port.
- A job gives up second copies of input files to move an unreachable result, and during a long exclusion of a worker.
- After a failover, a submit no longer waits for the workers' evidence of an outdated journal.

The new process tests were read for races, and none needed a change. Those with short leases, restarts or background processes passed
4 to 10 times each on a loaded machine, many with five to ten copies on two cores. `test_closed_ports.py`, whose lease is 300 ms, did so with both sanitizers.

## Checks that changed after the third review

A model that wrote none of these changes read them.

| Commit | Change | Verdict |
|---|---|---|
| `dbf9224` | A single scheduler's journal no longer outranks longer ones of its group | The old test expected the bug. The new one asserts the refusal, that no journal is replaced, and the same jobs after the remedy. As strict |
| `3b6b3b5` | `test_job_does_not_wait_for_an_omitted_worker` is deleted | Weaker, because its fix is undone. `restart_with_fewer_workers_stalls_job` shows the bug |
| `2b479c8` | The test of a moved member starts its group | Same assertions. The move of a stopped member is now allowed |
| `190d6bc` | 11 attempts after a report of another full device | As before `545f150` |
| `3b34a29` | The failing filter in a container runs for 3 s | Weaker. One that fails within 1 s passes for `grep` again, which the README lists |

## Checks that changed before the release of 0.5.0

A model that wrote none of these changes read them. It ran the changed tests, but not the simulator.

| Commit | Change | Verdict |
|---|---|---|
| `2bb71c4` | Two single schedulers' journals are refused, where the longer one won | Stricter about the result. It no longer showed that the shorter journal survives, so `resolve_conflict` now asserts that none is replaced |
| `2bb71c4` | `SingleSchedulerSupersedesTheGroupThatItEnded` loses the member that had missed a generation | Stricter: that case expected the loss, and another test asserts its refusal. But `end_group` now always stores a position, which left the rule for a directory of 0.4.0 untested. Restored as `SingleSchedulerWithoutAHistorySupersedesOnlyJournalsThatAreNotLonger` |
| `2bb71c4` | `test_group_becomes_a_single_scheduler_...` chooses the newest directory, not the last leader's | As strict: the assertions are equal, and the choice is the manual's |
| `2bb71c4` | The peers of `MemberTest` have `generation=1` | As strict: setup only |
| `ea6ed2d` | `check_rerun` excuses a rerun only if the holders were unreachable when a producer's rerun was committed | Stricter in both respects that the third review named |
| `f608421` | A conditional assignment under `set -u` leaves a use | Stricter, like the product. Eight contexts of the removed exemption were deleted instead of inverted. Restored with the new expectation |
| `7a0f53b` | The compatibility tests fix `PATH`, and add a stopped submit, a check and a drain | Stricter: `PATH` is compared, not ignored |
| `7a0f53b` | The generator accepts its temporary directory in graphs | Weaker, and not restored: a graph now stores the paths of its source files. The check concerns the archive, not the product, and the program's directory is still refused |
| `190d6bc` | 11 attempts after a report of another full device, not 2 | Weaker than `545f150`, whose fix it undoes, and as strict as before it. The count is exact, and a new test covers the reason |
| `74e3281` | That test no longer asserts the last outcome | Needlessly weaker: only the value had changed. Restored with `disk_full` |

## Checks that changed with the last fixes of 0.5.0

A model that wrote none of these changes read them. The next section covers its narrowing of `7f99eae9`.

| Commit | Change | Verdict |
|---|---|---|
| `7f99eae9` | A worker that has been disconnected since before the discard of an unsaved attempt does not count as a holder | Accepts more, correctly: the scheduler has deleted that replica and could not tell the worker |
| `7f99eae9` | A job at `max_failed_tasks` may abandon a result without a healthy holder | Accepted more than the documented rule: it counted tasks that had failed for an input, and excused the loss of a `rerun = "never"` result with one worker. Narrowed in both respects |
| `1ab50a0a` | `JobThatFitsDoesNotWaitForTheSecondCopyOfAResult` is deleted | Weaker, because its fix is undone. `simulated_job_waits_for_second_copy` shows the bug |
| `64d7aeb6` | `ThirdCopyTest` has 6 files instead of 9, and loses `CopiesFillOverHalfOfTheDisk` and `CopiesYieldBeforeASlowWriterIsKilled` | Weaker where the fix is undone, which `half_full_machine_gets_no_large_copy` shows. Three new tests assert exact attempt and eviction counts |
| `64d7aeb6` | `CopiesCostAFastWriterOneAttempt` no longer loses the first machine | Weaker: it does not show that the copies return after a killed attempt. It gains a bound on the elapsed time |
| `8f45ecae` | A process that ends as `grep`, and `grep` piped to `sed` without a reaper, now fail the task | Stricter about incomplete outputs, weaker about needless failures. Four new scripts in `tests/known_bugs` show those |
| `ba2fac16` | `test_file_that_appears_needs_a_choice` loses its case for a path in a command | Weaker, because that fix is undone. `resume_ignores_command_file_that_appears` shows the bug. The other case is unchanged |

## The remaining changes of 0.5.0

A model that wrote none of these changes read them. It built and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| `a2ead1d2` | A stopped job may abandon a lost result only if exhausted retries stopped it, and the producer does not have `rerun = "never"` | Stricter than `7f99eae9`, and still weaker than before that commit. It does not check the documented wait for a result that derives from a `never` output; only `StoppedDerivedResultTest` does |
| `26e31b3c` | Three tests of a rollback's inputs expect a wait with a note instead of a hold, and no refused resume | As strict for the restored rule: the same results, and one run of the `never` task. The sleep of 33 s precedes an assertion that nothing has changed, so a slow machine cannot fail it |
| `26e31b3c` | `JobThatKeepsRollbackInputsEnds` is deleted | Weaker, because its fix is undone. Its two seeds wait without end again, and no test runs them. `job_waits_for_unneeded_rollback_input` is restored unchanged |
| `87d0d2b5` | `MirroredOutputsDisplaceReleasedInputs` is deleted | Weaker, because its fix is undone. `released_inputs_block_third_copies` shows the bug. Three new tests require a finished job after the loss of a machine |
| `aa8ca74c` | The test of an outdated backup gains a wrong and a matching `--confirm-journal` | Stricter: the earlier case is unchanged |
| `1a9271d1` | Planted bug `no_rollback` | As strict: its text occurs once, and it still keeps every consumer |
| `72fe9e7c`, `ef6aa702` | The outcome `disk_full`, eight shell contexts, and no replaced journal during a conflict | Stricter: only additions |
| `b926b2b8`, `0dac5b34` | Three `upgrade_*` scripts resume stored directories, and `Requires:` takes no variable | Stricter: they were skipped without an earlier release's program. The conditions for the bug are equal. One gains `--ignore-env '*'`, without which a refusal for another `PATH` would pass for a fix |
| `295efbd5` | `log_pipe_breaks_writers` loses its case `shorter` | As strict: it moved to `shorter_reopened_log_fails_task` |
| `62e83352` | `failed_subshell_passes_for_grep` runs no program, and `grep_pipeline_fails_task` has `awk` instead of `sed` | Narrowed to what was still open. Since `8f45ecae`, `grep \| sed` without a wrapper is open again; it has the same cause, and no script of its own |
| `82fd83d7` | `uninterruptible_process_blocks_attempt` names its path absolutely | As strict: the same condition |
| `82fd83d7`, `1c7c367b`, `85205d56` | The scripts of a hung mount and of a log after a takeover are replaced | Narrowed to `submit_waits_for_hung_mount_in_cell` and `takeover_separates_log_with_never_reader`. The fixed cases have regression tests |
| `1cd34586` | Two scripts of seeds share `simulator_seed.py` | As strict: the same seeds, options and condition |
| `4533bf8e`, `8b86f11b`, `6f879305`, `bae777a6` | Further sheets and job sizes | Stricter: every earlier case stays |
| `1c826ade`, `5da613e7`, `16a96d23`, `241f774d`, `73b990c9`, `c3349d9f` | Parameters of fixtures, the parsing of the Slurm script's options, a new effect and a comment | As strict: the defaults and assertions are equal |
| `b52c0041` | The archive of 0.5.0 is written again | As strict: that release was not published, and the earlier archives are unchanged |

These promises are weaker:

- `docs/guarantees.md` lists the open bugs that break each promise. It also says that a job without space for a rollback's inputs waits
  without a time limit. Both describe what the product already did.
- No job waits for a worker with `--ephemeral`, although a signal has stopped it.
- A `rerun = "never"` task does not wait for a second copy on a worker that `cluster start` has omitted.
- Third copies yield to a task, and may stay away for 30 leases.
- A journal that a worker has marked as outdated yields to a group's, even if the mark is wrong, unless it is confirmed. It is kept as `journal-replaced-*`.
- A collector also gives up while the job's first open task fits no worker.
- A conditional assignment no longer hides the use of a column under `set -u`, so more job files are refused.
- More resumes are refused: for a modified result in a named directory, for a path in `env` that has gained data, and during a hung mount.
- In a container, a signal to a writer counts after 250 ms instead of 2 s, and `grep` piped to a program other than `sed` or `tee` can fail a task.
- A directory of `PATH` that has a fallback outdates results when it appears or disappears.
