# Intermittent tests, and the time and disk space of CI

CI failed once under TSan although the same code had passed before. We then ran all suites repeatedly on a shared 32-core
machine at a load average of 48 to 129: six times under TSan, five times under ASan and once plain, besides `.ci/run` and
two runs on 2 cores in a fresh Debian 12.

## The failure in CI

`ClosesConnectionThatReadsNoReplies` sends requests without reading. One read returned thousands of them, the scheduler
built a reply of 100 kB for each, and only then applied the limit of 64 MiB. That turn took 31 s.

A backlog per client with a time budget would bound the turn, but also needs a limit on that backlog and on the replies
that wait for the journal. The protocol already allows only one outstanding request, and no client sends more, so the
server now enforces that. The test is unchanged. It can now pass by either rule, so each has a deterministic test too.

## Failures in the repeats

| Test | Runs | Cause | Fix |
|---|---|---|---|
| `test_taken_port_stops_scheduler_only_if_requested` | 1 ASan | Another test released port 7071 between this test's `bind` and its scheduler's | It starts two schedulers, of which one must fall back |
| `test_background_idioms_behave_as_in_plain_bash` | All 3 that had it | The runs were started with SIGINT ignored, which only the reference shell inherited | Both sides get default dispositions |
| `test_many_failures_keep_bounded_logs…`, `test_hot_object_is_fetched_once…` | 1 TSan | A command exceeded 90 s | See below |
| `test_running_job_survives_the_loss_of_each_leader…`, `test_worker_and_client_leave_a_silent_leader…` | The same TSan run; 1 ASan | The group had no leader for 9 s or more, and a client gave up | See below |
| `test_late_worker_keeps_its_work…`, `test_older_journal_reuses_no_job_id…` | The same ASan run | The test released a link after more than a lease, instead of after about 1 s | See below |
| The new cleanup in `tests/conftest.py` | 1 plain | `Path.resolve` raised for a link that another test's worker had just removed | It ignores that error |

The six failures in the middle all fell within three minutes at a load average of about 130, in which a turn with 14 ms of
CPU time took 521 ms. With autogroups, Linux divides the CPUs among sessions, and all tests shared one with the builds.
Each pytest process now has its own. Beside 20 busy loops on 4 cores, the hot-object test under TSan took 44 s with that
and 79 s without.

That only made the failures rarer. They had three causes:

| Cause | Fix |
|---|---|
| A command gave up after 8 s without a leader, although the members were up and electing one. Users would see the same | It waits for up to 60 s while a majority of a generation, or every member, answers. `test_commands_outlast_a_slow_election` stops the survivors' etcd for 17 s |
| Two tests had to release a link within 3.6 s of a scheduler's start, which no test can promise | None. A lease of 10 minutes made them weaker, and [the review](code-review-checks.md) undid it. `identity_test.cc` also checks on a simulated clock that the scheduler waits a whole lease |
| The timeout of 90 s for one command was a speed goal for a job of 5,000 tasks, or of 240 MB of logs under TSan | These two tests fail after 90 s in which no task has ended |

Steady load reproduced none of them: under TSan beside 24 busy loops on 3 cores, the five tests other than the hot-object one passed
before these fixes. The failures need a stall, so the first two fixes were checked with injected ones: the stopped etcd, and
a pause of 6 s before the release. Each failed without its fix. Afterwards all six passed once under TSan beside 18 such loops.

A long duration gave away a test that could not fail: `DeclaresNoWorkerLostWhileInputIsUnread` always took 12 s with a lease
of 300 ms, because its worker never sent Ready. It now takes 1.4 s, and fails without the check that it covers.

## Stalls of the whole machine

Two product timeouts counted time in which their own process did not run. Each test below fails with its fix reverted.

| Cause | Fix | Test |
|---|---|---|
| A handshake, a reply or a search for the leader timed out on resuming, before the peer could answer | `SlicedTimeout` counts at most 250 ms of any pause | `test_command_outlasts_a_stall_of_the_whole_machine` |
| A pause used up a restarted scheduler's wait for its workers, so it could reuse a job id | The pause extends the wait | `PauseOfTheSchedulerDoesNotShortenTheWaitForJournaledWorkers` |

The two CPU-bound jobs must again end within 90 s in total, less the time in which the cluster's threads waited for a CPU.

We ran five of the six tests (not the silent-leader one) once on 4 cores beside 12 busy loops, and stopped all their processes
eight times for 9 s. Four passed, but those also passed without the product fixes, with the stops and no loops.
**The hot-object test failed:** one worker sent 14.5 copies against a limit of 4.1. The next section has the causes. Without the
product fixes it exceeded its 90 s, which count the stops.

## Injected stalls

`tests/faults/stall_command.py` stops either the pytest process (`--scope root`) or all of its descendants too, for random times
of up to 9 s. Up to 28 tests ran at a time on 6 cores.

| Test | Options | Failed before | Cause |
|---|---|---|---|
| Hot object | Both scopes, `--stall-count 10` | 8 of 8, with up to 25 copies from one worker | The product, and the test process |
| Older journal | `--scope root --stall-count 20 --gap-seconds 0.5` | 3 of 4 | The test process |
| Late worker, under ASan | `--scope root --stall-count 150 --gap-seconds 0.03 --stall-seconds 1.5` | 2 of 6 | The same. Longer stalls silence all workers, which extends the grace period |
| Silent leader | `--scope root --stall-count 20 --gap-seconds 1` | 1 of 10 cases | The same: no member answered a command for 8 s |
| Bounded logs, loss of each leader | Both scopes, otherwise as the silent leader | 0 of 8 | |

**The proxies run in the test process**, so its stall is a partition of every link, to which the product reacted correctly.

| Option | Judgement |
|---|---|
| A long lease for the restarted scheduler only | No stall fails it, but the worker would no longer be late by a third of the lease |
| Repeat a run whose injection was late | It could hide a rare fault of the product |
| Proxies in another process | The release of a link would still be late |
| `stall_watchdog.py` pauses the product after 0.2 s without a heartbeat from the test process | Chosen for these four tests. Leases, delays and assertions are unchanged |

A scheduler with a grace period of a sixth of a lease fails both lease tests in 3 of 3 runs, with or without the watchdog. A run in
which the watchdog acts can miss that bug, because a pause extends the grace period. The first watchdog waited for a first heartbeat,
and so missed one stall. A stall of the worker alone still fails these tests, as it must.

The hot-object test also had causes in the product. The first guess was a transfer timeout, but the data port's silence
timeouts count ticks already.

| Cause | Fix |
|---|---|
| A request's wait of 3 s for the source's lease counted a pause of the source | `SlicedTimeout` |
| Each lapsed lease closes the session, and both ends then discard the partial downloads | Downloads from peers continue, and the scheduler repeats their `Fetch`. A failover still discards them |
| A download's rate includes a pause of the scheduler, so it moves to another source and loses the bytes in flight | The measurement starts again after a pause |

With only the second fix and the watchdog, 4 of 36 runs failed, with at most 9.05 copies in total against a limit of 8.4. With all three,
none of 30 did. The first version listed the downloads among the kept replicas of `Welcome`. A worker that had missed the `Fetch` then
reported a loss just before the download's end, which failed the simulator's check of promise 3.

## A reference that was read for every task

`test_reference_is_read_a_few_times_for_many_tasks[user_without_namespaces-file]` failed once under ASan, and its output was lost.
It did not fail again in 330 runs under ASan at load averages of up to 207. The worker read the file twice in 325 and three times in 5,
against a limit of 5.5. So the suspected commits (`a7b2f66` to `e502a45`) add no pass.

One of the five had diagnostics: a page had left the worker's mapping although all pages were cached. The kernel was migrating pages
during both series, which is the likely reason. If that happens between `mmap` and the end of the hash, an interval that grows with
the load, the verifier concluded that the file does not fit in memory, and hashed it for every reader of the next minute. A unit test that
unmaps one page there had 10 passes for 10 readers. The verifier now draws that conclusion only if pages are missing from the cache,
and needs 2. **That this caused the lost failure is an inference.**

## Disk space and time

One run of the suites left 14 GB, mostly 126 MB of preallocated log per etcd. Deleting the files of each test that passes
leaves 5 MB.

With a warm compiler cache, CI took 640 s. Its longest parts were `simulation_test` under TSan (233 s), now two concurrent
halves, and the linters beside it, which now start as soon as the sanitizer builds end. A run with an empty cache on 32
free cores was not measured.

`CountsFilesInUnreadableDirectories` changed its user, and root without `CAP_DAC_OVERRIDE` could then not delete its files. It now
drops its capabilities instead.

## After 0.4.0

- `test_signal_that_has_not_reached_the_task_discards_nothing` waited until the supervisor had no pending signal. By the code, a slow start lets
  its own timer send SIGCONT, which it blocks, so that wait failed once under TSan. It now waits only for SIGTERM to be taken.
- `InputLinkerTest.UserThatLinksDuringPendingBreakIsInvalidated` caused its lease break with an open that fails. That now invalidates the
  attempt unless a blocked writer has arrived, so the result was a race. The test blocks a writer first, and passed 200 of 200 runs.

## Repeats with injected delays

A model repeated the process tests in random order, also with a program that was relinked to sleep for up to 150 ms in some
syncs, renames, sends and `epoll_wait` calls, and with delays of up to 0.4 s in the test process.

| Test | Found by | Cause | Fix |
|---|---|---|---|
| `test_python_refuses_to_run_without_exit_codes` | A repeat | With execnet 1.9, a pytest-xdist worker at times runs all its tests outside the main thread, where `signal.signal` raises | It runs the client in a subprocess |
| `test_etcd_opens_no_network_socket…` | Forcing that | `/proc/net` shows the main thread's network namespace, and only the test's thread had entered the private one | It reads etcd's own tables |
| `test_wait_fails_if_the_worker_restarts…` | A repeat | It killed the supervisor before SIGSTOP had stopped every thread of the worker, which then exited by itself | It waits for the stop |
| The fixture `forked` | Reading | It killed workers that were active, but might not have saved their identity | It waits for that file |
| `test_copy_of_a_worker_directory_does_not_replace…` | Reading | It copied a directory in which the worker was replacing that file | The same, and it skips temporary files |
| Two tests that damage a replica | Reading | They called `stat` on the files of a sandbox that was being removed, and could select one | They select the replica by its name |

A script in `tests/known_bugs` fails the suite only after three runs without a verdict. All three ran beside the other scripts,
so the same load could fail them all. The third now runs alone. At a load average of 150, all 74 scripts reached a verdict in their first run.

## The last three

| Test | Cause | Now |
|---|---|---|
| The late-worker and older-journal tests | The worker had 2.6 s to reconnect, after its delay of 1 s | See below |
| `test_older_journal_is_detected_after_it_has_grown`, which hung twice | The slow run made its attempt older than 30 s, so its outputs waited for `syncfs`, beside scripts that wrote gigabytes. Both workers' exits were blocked until the same instant, as by one sync | Unchanged: that wait is [documented](../docs/worker-runtime.md), and CI runs those scripts after the suites |
| `test_swarm_outlives_a_member` | [The product and the test](bug-swarm-forgets-owners.md) | Both are changed |

The cause of the hang was checked by delaying `syncfs` with strace. With an attempt of 31 s the job stood at 2 of 4 tasks on an active worker,
as in CI. With one of 5 s it finished without that call. The hung run itself has no trace.

A test that a late worker is still in time must have a deadline, so the two tests now scale it. The outage still lasts two leases of 3 s, but the
scheduler restarts with a lease of 24 s, and the worker is late by the same third or quarter of that. This leaves 20 s instead of 2.6 s. They no
longer use the watchdog, so no run is repeated or skipped. The older-journal test fails with a grace period of a sixth of a lease, and the
late-worker test if an awaited worker is lost after a quarter. They take 12 s longer together.

## After 0.5.0

| Test | Cause | Fix |
|---|---|---|
| `test_mass_restart.py`, under TSan | [The product and the emulator](bug-handshake-overload.md) | Both are changed |
| `test_mass_restart.py`, under ASan | Beside the other suites, the scheduler got about a sixth of a CPU, and 737 workers had not reconnected through the test's proxy after 26 s. They were declared lost. The emulator and the proxy were as short of CPU time, and are the likely cause: with only the scheduler stopped for 100 of every 104 ms, one run without a sanitizer lost no worker. A reviewer (a model) judged the fix less strict, because the test no longer runs under load | It runs alone after the suites, with its limits unchanged and its full workload in every build |
| `test_takeover_keeps_the_tasks_whose_entries_are_declared_later`, once under ASan | A forked reader of external files did not report for 10 s. The likely cause is a fork while the thread of the client's notice was starting and held a lock of the sanitizer's allocator. 1,374 further runs did not show it | The client waits until that thread sleeps |
| Any bucket test of `tests/faults`, after one of `tests/integration` in the same process | Each suite entered a new network namespace, and the session's MinIO stayed in the first | A process enters one only once |
| `test_limit_holds_while_the_event_loop_gets_no_cpu_time`, once under TSan at a load of 60 | The task's process stayed until the event loop continued. The likely cause is that the test stopped the loop while that held a lock | It stops the loop only in `epoll_wait` |
| `test_limit_holds_in_a_sandbox_with_many_files`, twice | [The product](disk-limit.md#a-stalled-sample) | The test is unchanged |
| `test_task_that_outlasts_the_workers_fails`, under UBSan with injected stalls | The pool first saw a worker after the end of its lifetime, and a subtraction overflowed | That lifetime counts as 0 |
| The same test, in 3 of 3 cases with stalls for half of the time | A stall of 4 s ended a worker before it could drain, and each later stall restarted the wait for its lease, as designed. It passed in 6 of 6 cases under TSan beside 12 busy loops on 3 cores | The time limit is 8 s and the test's timeout 6 minutes. The assertions are unchanged |
| `test_reference_is_read_a_few_times_for_many_tasks[user_without_namespaces-directory]`, once | It read 5 times in 100 of 100 runs, against a limit of 5.5. Beside a loop of `syncfs` it read 6 times in 1 of 12. By the code, the worker must hash an archive again if its pages are no longer dirty | A job with exactly one extra read is repeated, as after a page migration. The limit is unchanged |
| `test_access_file_can_be_deleted_after_submit` | It could leave a collector, because the teardown recognizes one by the directory of its access file | The copy is in that directory |
| `test_example_survives_lost_workers_and_resumes_in_a_bucket`, under ASan with injected stalls | It killed the second holder of the uploads without waiting until the first one's copies were replaced. With the scheduler paused during the first kill, it failed in 3 of 3 runs | It waits for a copy that the next kill leaves, and passed 3 of 3 |
| `test_cancelled_export_restores_the_marker_of_its_unknown_upload`, in 1 of 6 runs under TSan with injected stalls | It polled for an upload that the worker can abort at any time, and never saw it | It waits for the request that aborts it |
| `test_random_faults_of_members_and_workers_break_no_promise`, once under TSan | The last fault restarted a worker, and the last scan saw the byte that a starting worker writes to `jobs/probe` and deletes at once | The last scan follows every start. The checker is unchanged |
| The teardown of `test_local_run_fails_when_its_last_worker_exits`, once | `Path.glob` raised ESRCH below the `/proc` entry of an unrelated process that had just exited | The pattern ends at `/proc/PID`, here and in one other test. Two tests of a group had a similar race with closed descriptors |
