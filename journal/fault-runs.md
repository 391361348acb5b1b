# Runs of the history checker

The checker is described in [history-checker.md](history-checker.md). The first three sections used its first version,
which saw neither replicas nor resumes.

## On 16 machines

One run at commit 2f354bc: 16 workers, a scheduler and a client on one-core virtual machines, default lease, four jobs
at a time of about 150 tasks, outputs up to 12 MB. Power loss dropped unsynced writes.

| Phase | Faults | Jobs finished / cancelled | Results | Attempts | Interrupted | Finished tasks rerun |
|---|---|---|---|---|---|---|
| Scheduler only, 165 s | Power loss for 2, 45 and 8 s; a 16 s pause; a 20 s partition; its clock +3 h and back; one worker's -2 h and back | 14 / 2 | 664 | 2,030 | 0 | 0 |
| Everything, 265 s | Workers: 4 power losses, 2 pauses, 2 partitions (one of 3 workers), 2 one-way partitions, one cut from its peers only, a drain, 2 destroyed. Scheduler: power loss for 5 and 35 s. Then power loss on all at once | 33 / 2 | 1,440 | 5,077 | 24 | 86 |

The checker found 0 wrong results, 0 overlaps, 0 duplicates, 0 needless reruns, 0 hangs and 0 leaked bytes. The logs of
the two destroyed workers were lost, so their attempts are not counted. On workers without a fault at the time, no scan
(one a second) saw a job's directory later than 0.01 s after the client had seen the job end. A job's `elapsed_seconds`
follows the time of day, so it was wrong across the clock steps.

## On one machine

The machine had 32 cores and a load average near 50.

| Run | Outcome |
|---|---|
| The 153 tests, 11 processes | 94 s |
| The same on 2 cores, 8 processes / 2 processes | 160 s / 434 s, so `make test` gives them more processes than cores |
| ASan with UBSan, and TSan | No report. Two tests failed in each, which gave the full-disk finding and two of the wrong expectations |
| `chaos.py`, 300 s, 6 MB disks | 144 faults, 3,315 attempts, peak 5.9 MB, 0 violations |
| `chaos.py`, 300 s, outputs up to 6 MB | 144 faults, 3,144 attempts, 0 violations |

In each of those two chaos runs, one job failed with the missing-input error for a `rerun = "never"` output. The checker
accepts that error if two workers had faults during the job; it cannot tell whether they were the two holders.

The full-disk failure is intermittent: the ASan build from before the fix passed that test in three further runs. The
fixed release build passed it in three runs of the suite, which does not prove the fix.

A soak of 720 s on 7 workers had 351 faults, 250 jobs (35 cancelled, 3 failed with the missing-input error) and 10,447
attempts, with 0 violations. Between the second and the last quarter, the medians of descriptors, processes, and the
stable worker's memory and disk stayed level. The scheduler's memory went from 18.9 to 25.5 MB and its directory from 3.1
to 5.8 MB. That is within the checker's allowance but not level. The likely cause is the record of ended jobs, whose
bound of 1,000 the run did not reach.

## The repeat on the later code

The run on 16 machines was repeated with the same faults after the reviews: 42 jobs, 5,980 attempts, 39 faults and 0
violations, with every `jobs/` empty at the end. Three small scheduler fixes came later: the reset described below, and
the last two of `simulator-bugs.md`.

A soak of 1,830 s on `37a0c0b` had 902 faults, 528 jobs and 22,569 attempts. Descriptors, processes and the stable
worker stayed level. The scheduler's memory rose from 23 to 36 MB and its directory from 5 to 11 MB, with fewer ended
jobs than the 1,000 that it keeps. **Three jobs hung** for more than 240 s. Each had lost both copies of an input, and
every scheduler restart began the 20 s wait for a holder anew, while the soak killed the scheduler every 13 s. The wait
is now journaled. A review of that fix found that the journaled wait outlived the return of a holder, so a second loss
could fail early; it is now reset. A soak of 480 s with both changes had 233 faults, 210 jobs and 0 violations.

`test_producers_wait_for_slow_consumers` failed once because it took the first 8 producers from the order of their logs,
and a first-wave process logged late. It now names them. An independent reading found the new form as strict.

## The growth reaches a plateau

One scheduler without restarts (`df242f7`) ran 6,299 jobs and 80,907 attempts in 1,500 s under worker faults.

| Ended jobs | 250 | 760 | 1,080 | 1,700 | 2,900 | 4,500 | Last quarter |
|---|---|---|---|---|---|---|---|
| Memory, MB | 21.2 | 33.5 | 40.1 | 45.4 | 46.0 | 46.5 | 46.6 |
| State directory, MB | 2.0 | 6.2 | 9.0 | 9.0 | 9.0 | 9.0 | 9.0 |

So the growth is the record of the last 1,000 ended jobs. A soak of 1,800 s with the earlier settings ended only 788
jobs, and grew from 28 to 44 MB and from 7 to 15 MB with no violation under the old allowance. The soak now adds one-task
jobs, and measures from the 1,000th job on. Its retained jobs are then mostly small, so its levels are lower.

## Runs with the second version

[fault-tests.md](fault-tests.md#with-replicas-and-resumes-in-the-history) explains the findings. The local machine was
shared, with a load average of 30 to 120 on 32 cores. A failed job is one that lost every holder of an input, or a resume
that found a nondeterministic task.

| Run | Commit | Faults | Jobs finished / cancelled / failed | Attempts | Finished tasks rerun | Product violations |
|---|---|---|---|---|---|---|
| Soak, 1,500 s | `df242f7` | 717 | 13,336 / 111 / 42 | 29,309 | 962 | 1 scan over the limit |
| Soak, 1,800 s | `46a8195` | 881 | 14,459 / 131 / 36 | 39,232 | 1,326 | 1 needless resume, 2 restarts within a hint |
| 16 machines | `5aa758c` | 62 | 125 / 23 / 26 | 7,657 | 184 | Undocumented retention during a rollback |
| Soak, 1,200 s | After `5facfc8` | 582 | 4,434 / 84 / 26 | 21,897 | 1,512 | Live copies deleted |
| 16 machines | `dc131cc` | 62 | 125 / 22 / 11 | 7,815 | 229 | None |
| 16 machines | `d29a513` | 62 | 111 / 33 / 16 | 7,507 | 353 | None |
| Soak, 1,800 s | `d29a513` | 882 | 12,238 / 113 / 37 | 32,062 | 1,936 | None; 1 of 49,433 scans was over a limit, within the sampling exception |
| Soak, 1,800 s, one scheduler process | `d29a513` | 707 | 11,295 / 121 / 25 | 30,732 | 1,257 | None |
| 16 machines | `61367dd` | 62 | 111 / 18 / 13 | 7,262 | 259 | None. The results were not read after the client's power loss, so the checker lists that step's two submits as hangs |
| Soak, 1,830 s | `61367dd` | 886 | 12,811 / 112 / 31 | 34,172 | 1,751 | Results of two attempts mixed, and the needless resume that followed |
| Soak, 1,810 s | `61367dd` | 858 | 9,954 / 118 / 33 | 29,199 | 1,473 | None |
| 16 machines | `e18859f` | 62 | 112 / 36 / 19 | 9,208 | 291 | None |
| Soak, 1,800 s, seed 6302 again | `e18859f` | 884 | 13,488 / 123 / 39 | 36,583 | 2,019 | None, and every resource was level |

In each run on machines, and in each soak with tight disks, all 14 features occurred during faults. The rarest on the
machines were a drain that moves a sole copy (7 to 9 times) and an interrupted resume (5 to 9).

| Medians of the first and last third after warm-up, `d29a513` | With scheduler restarts | One scheduler process |
|---|---|---|
| Scheduler memory, MB | 27.0, 27.7 | 36.1, 39.7 |
| State directory, MB | 3.1, 4.0 | 3.0, 3.7 |
| Scheduler descriptors | 30, 29 | 24, 24 |
| Stable worker's memory, MB | 21.6, 22.0 | 20.8, 20.5 |
| Its descriptors | 42, 39 | 38, 38 |
| Its bytes of ended jobs | 0, 0 | 0, 0 |
| Processes | 23, 22 | 16, 16 |

The single scheduler's 10% is close to the allowance. It rose together with the state directory, to 40.1 MB, when the
rate of one-task jobs fell, and was 39.3 MB at the end. So the retained jobs were probably larger; that was not measured.

The machines have one core each, except the client with four, and five of the workers have a limit of 70 MB. Seven jobs
run at a time, with about 100 tasks and outputs up to 8 MB, or a broadcast of 100 MB.

| Phase | Faults |
|---|---|
| No worker is lost, 220 s | Scheduler: 3 power losses of up to 35 s, a pause, a partition, steps of its clock and of a worker's, and 100 IOPS with 3% packet loss. Workers: links of 20 and 40 Mbit/s, 5% loss with delay and reordering, a disk of 8 MiB/s, and 5 drains. The client: 2% loss |
| Everything, 310 s | Workers: 8 power losses, 2 pauses, 5 partitions (one-way, of three workers, from peers only), 4 drains, slow and lossy links, capped disks, and one that never returns. Scheduler: 2 power losses. Then power loss on all of them at once. At the end, a power loss of the client after a delivery |

The first of these runs also showed two errors of the check. The load waited for a job that `run` had never submitted,
which was reported as a hang. And 31 objects seemed to have a single copy because a destroyed machine had taken its scans
along; that machine now only loses power for good.

Three further alarms were errors of the check. A model instance other than the author of each correction was asked to
read it.

| Alarm | Cause | Correction |
|---|---|---|
| The stable worker's disk grew from 5.1 to 8.1 MB in a soak that was stopped after 15 minutes for a newer commit | The median of all its bytes followed the share of time with a broadcast on it, 16% to 81%. Without broadcasts it stayed between 2.9 and 4.1 MB | Only bytes outside `jobs/` and bytes of ended jobs count, the latter with no allowance |
| An input was missing although a healthy worker held it (seed 6301, `d29a513`, 15,253 jobs) | Both holders were wiped, and an old directory brought the replica back 95 s after the job had ended | Replicas that appear after the job's end do not count |
| A worker was 25 kB over its limit (the same soak) | It was stopped, so it took no sample while a task without a hint finished | The sampling exception lasts as long as the stop |

**One clean soak proves little.** The two soaks of `d29a513` above missed a wrong result that a soak of `61367dd` with
seed 6302 then found: a job delivered results of two attempts of one `rerun = "equivalent"` task. `e18859f` fixes it: the
collector now counts as a consumer that has committed only once it has all results of the task.

That soak also failed the level check: the state directory grew from 2.9 to 4.3 MB. It held exactly 1,000 graphs, of which
38 were of large jobs at first and up to 98 later, because one-task jobs had slowed from 90 to 600 ms. Three soaks of different
ages slowed in the same minutes, so other work on the machine was the cause.

## Runs with mixed priorities

A model instance that wrote none of the product [narrowed the check](history-checker.md#the-exception-to-the-disk-limit),
and ran two similar phases on 16 machines with new seeds and this load:

```sh
python3 load.py HISTORY --seed SEED --duration 560 --job-count 7 --group-count 8 --max-bytes 8000000 \
  --broadcast-bytes 100000000 --resume-rate 0.2 --max-priority 2
```

Both runs had the same 60 faults, counted per target: 29 power losses, 8 partitions, 3 pauses, 10 slow links or disks and
10 drains. They also had steps of two clocks, and a power loss of the client after a delivery.

| Commit | Seed | Jobs finished / cancelled / failed | Attempts | Finished tasks rerun | Violations |
|---|---|---|---|---|---|
| `05ddcaa` | 8101 | 151 / 30 / 18 | 10,871 | 256 | 4 `duplicate`, because a worker on a slow link was [declared lost](heartbeats.md#on-a-congested-link) |
| `2fddafb` | 9207 | 126 / 19 / 13 | 9,370 | 144 | None |

In both, all 14 features occurred during faults, no scan was over a limit, and every failed job was a resume that found a
nondeterministic task. The rarest feature in the second was an interrupted resume, twice. In both, the client's power loss
left the results intact and brought back an empty `.handoff/partial-*/lock`. The checker reported it in the first run. Its
removal is not promised to be durable, so the second run deleted it before the check.

A repeat after the last fix (`d0121a2`, seed 9311) had the same faults and all features, 141 / 26 / 20 jobs, 9,460 attempts and
no violation. The empty lock file came back, and was again deleted before the check.

| Soak of 1,800 s | Seed | Faults | Jobs finished / cancelled / failed | Attempts | Violations |
|---|---|---|---|---|---|
| `0741ff0` | 9101 | 877 | 13,488 / 107 / 39 | 34,739 | 1 `needless_rerun` |
| `2fddafb` | 9102 | 868 | 11,341 / 117 / 41 | 33,572 | None |
| `d0121a2` | 9103 | 881 | 12,412 / 137 / 41 | 35,333 | None |

All three passed the level check. **The rerun is unexplained.** A task with a directory output and a hint of half of its worker's
2.5 MB exited with 0, its outputs were dropped, and it ran again elsewhere. That worker had no fault then, and the results were
right. `2fddafb` changed the check of such outputs, but I could not show that this was the cause; the soak keeps no job events.

### Three congested links

The same load (seed 8101) ran with three workers capped at 20 Mbit/s and no other fault, once per commit. Single
connections then stall for over 5 s while the link carries other data. No result was wrong.

| Commit | Duration | Attempts | Lapsed leases | Quarantines | `needless_rerun` |
|---|---|---|---|---|---|
| `05ddcaa` | 100 s | 1,377 | 1 | 1 | 3 |
| `88e6f7e`, with a limited retransmission backoff | 200 s | 2,446 | 0 | 6, of which 2 hit workers without a cap | 34 |
| `2fddafb`, which spares a reachable holder | 200 s, and 20 s without caps | 2,826 | 0 | 1 | 4 |

**The last run still fails the check.** Downloads from one capped worker to another stalled three times in 18 s, and the
holder was quarantined although its interface sent 1.6 MB/s. The first two runs were stopped with jobs in progress, so
their hangs and leaks do not count. The second also had 2 `late_delete` on a quarantined worker.

### Repeats of the changed tests

The nine cases of `test_random_faults_break_no_promise` and of the task that needs nearly a whole disk ran 20 times in
each of the release, ASan and TSan builds of `05ddcaa`, all on the same 8 cores. Six of the 540 failed:

| Count | Cause | Fix |
|---|---|---|
| 4 | SIGTERM before a worker's start-up had ended | [In `chaos.py`](fault-tests.md#defects-of-the-load-and-the-fault-injection), during these repeats |
| 1 | A killed collector left the manifest's temporary file, which the remaining repeats ignored | `4208f9f` |
| 1 | A task within its `disk` hint started again, because one without a hint had taken its space | `7c27f68` |

With those fixes (`1ba3abc`), 20 repeats in the release build had no failure.

## Runs for 0.3.0

A model instance that wrote none of the product ran these with the
[third version](history-checker.md#third-version-the-mechanisms-of-030) of the checker. Every run had tight disks on a third
of the workers, and showed cache copies, their promotion, early recomputation, evictions and each kind of resume during a
fault. The local runs shared a busy 32-core machine.

| Run | Code | Schedulers | Faults of workers, of the leader | Jobs | Attempts | Violations |
|---|---|--:|--:|--:|--:|---|
| Soak, 1,800 s, seed 1801 | `aba301a` | 3 | 446, 78 | 5,130 | 29,320 | 1 `needless_rerun` |
| 16 one-core machines, 235 s | `daea614` with the first fix below | 3 | 25, 4 | 1,242 | 7,113 | 0 |
| 480 s, seed 1803, `MALLOC_CONF=tcache:false` | `d74b12a` | 3 | 102, 28 | 1,614 | 7,712 | 0 |
| 420 s, seed 1804 | `d609a77` | 1 | 145, 40 | 2,504 | 9,699 | 1 `disk_limit`, 1 `growth` |
| The same, after the second fix | `dae566a` | 1 | 144, 40 | 2,100 | 9,295 | 1 `growth` |

| Violation | Cause | Fix |
|---|---|---|
| `needless_rerun` | A retry copied its inputs into free space that others had reserved. Its reservation could not grow, so it was killed within its `disk` hint | It reserves the copies first, and does without them after a refusal |
| `disk_limit`, by 2.8% in one scan | An idle unpacked directory stayed in space that was reserved for a task, which filled it before the next measurement | `dae566a`. Subtracting all reservations failed first: an attempt then evicted the copy that it was about to use, and 12 readers took 21 to 26 passes over a reference |
| `growth`: the stable worker went from 62 to 74 MB, and from 59 to 71 MB | Probably jemalloc's per-thread caches, which take longer to fill than these runs last. In the soak, the worker reached about 72 MB and stayed there (71.5, then 74.5). Without those caches it went from 41.0 to 42.6 MB | [Smaller caches](#jemallocs-thread-caches). The check is unchanged |

On the machines, workers were killed, stopped, paused and partitioned, lost power with and without a partition, and returned
with empty or corrupt disks. The leader was killed twice and lost power once, and all three members lost power together. No
worker held a file afterwards. The 23 failed jobs had resumed a nondeterministic task, as they should. Tasks without a hint
outgrew a 50 MB disk and started again 40 times. The run had no drain, and showed no relay and no second copy of an
intermediate. With the workers' faults removed from its log, the checker reports 57 violations.

In the soak, the fault injector raised an exception on the empty marker of a cache copy after 9 minutes (`390ed94` fixes
that). One tight worker then stayed down, and two others got no further faults. That worker's kill was added to the fault
log from its own log; without it, the checker also reports one rerun and two leaks there. The final check for leftover
processes did not run.

A second soak, on `2e5553c`, was stopped after 14 minutes and about 12,000 attempts, with one `needless_rerun` and one
`no_durable_copy`. Both came from a scan that took about 0.55 s and was dated at its start: one showed a replica 0.33 s
before its attempt began. A scan now also records its end, which bounds the changes that it shows. An independent
review found that correction as strict, except that nothing bounded the duration of a scan. At most 1 s of it now counts.
Failing the run for a longer scan would have depended on the machine's load: in the next soak, with a load average of up
to 160, the median of 9,492 scans took 2 ms and the longest 1.2 s.

That soak (900 s, seed 1901, three schedulers, 7,197 attempts, 378 faults) was the first to judge each member by its role.
The leader and all followers stayed level. Its only violation was `growth`: the stable worker went from 56 to 67 MB.

## The final runs for 0.3.0

Another model instance that wrote none of the product listed the promises again, and ran the unchanged checker.

| Run | Commit | Faults of workers, of the leader | Jobs finished / cancelled / failed | Attempts | Violations |
|---|---|--:|--:|--:|---|
| 18 machines, 265 s, seed 2101 | `536b8e8` | 0, 12 | 884 / 34 / 20 | 8,623 | 0 |
| 18 machines, 300 s, seed 2102 | `536b8e8` | 68, 7 | 713 / 34 / 18 | 7,995 | 0 |
| 18 machines, 215 s, seed 2103 | `511dfaf` | 37, 5 | 285 / 7 / 7 | 4,168 | 0 |
| Soak, 1,800 s, seed 2001 | `511dfaf` | 680, 90 | 5,869 / 164 / 62 | 30,189 | 1 [`growth`](#a-former-leaders-memory) |

All had three schedulers, and none of their 64,258 scans was over a disk limit. Every feature occurred during a fault in the
second run and in the soak. The first run lacked five features, and the third a relay and a drain that moves a sole copy.

The machines were three members with two cores, a client with four, and 14 workers with one, four of which had a limit of 50 MB:

```sh
python3 load.py HISTORY --seed SEED --duration SECONDS --job-count 6 --small-job-count 1 --group-count 8 \
  --max-bytes 6000000 --broadcast-bytes 100000000 --resume-rate 0.3 --max-priority 1
```

Workers were killed, stopped, paused, drained and partitioned in either direction, lost power, and returned with empty, old or
corrupt disks. Afterwards none held a file or a process of a job. Without the workers' faults in their logs, the second and third
runs give 138 and 179 violations. Two jobs of the third failed for an input whose two disks were destroyed within 5 s, during a
change of the leader. The other failed jobs had resumed a nondeterministic task. In the first run, tasks without a hint started
again 146 times, all on the 50 MB disks, and nothing else reran. All 28 results of a further job survived a power loss of the client.

| Fault of the group | Outcome, from the members' logs and the probes |
|---|---|
| The leader is cut off from all workers (7 times, in either or both directions), or from 10 of 14 (once) | Another member led after 3.9 to 4.7 s. No lease lapsed |
| A member that is cut off from the workers wins an election | It handed over after 2.1 s |
| The leader is cut off from 4 of 14 workers | It stayed the leader, and declared them lost |
| The leader is killed, paused, cut off from the members or destroyed (10 times) | No member answered for 1.1 to 1.7 s |
| A member returns with an old or empty disk, or on a new machine | It caught up within about 9 s |
| Two or three members lose power; all three are cut off from each other | No member answered until all three ran, or until the partition had ended |

### A former leader's memory

In the soak, the median memory of one follower rose from 52.4 to 60.5 MB. Followers whose process had never led stayed at 52 to
53 MB, and those that had led once at 63 to 65 MB; this member was more often a former leader towards the end. jemalloc returns
an arena's free pages only while its threads allocate, and a follower's main thread is idle. With 200,000 queued tasks, a former
leader kept 208 MB, and another follower about 100 MB. A member now purges its arenas after each term, and keeps 104 MB.

**The soak was not repeated in full, and may still fail this check.** A run of 430 s (`71ef80f` with the purge, seed 2001, four
one-task jobs at a time) had 177 faults and 6,988 attempts, and broke no promise. It showed no relay, and was too short for the
check of the members' memory. In its second half, former leaders had 57 to 58 MB and the other followers 45 to 53 MB. So at this
small scale much of the difference remains, and its cause is not known.

#### The rest of it

Three members were started on a soak's state directories, with 1,000 ended jobs, and the leader was paused again and again. The
guess was a leak per term. There was none: a follower had 39 to 42 MB before its first term, and 43 to 46 MB after one, two or
three. So the "growth" was a constant step, plus the share of former leaders among the samples. jemalloc's statistics, printed
per arena from a debugger, showed what a follower held:

| Memory | MB | Cause | Change |
|---|---|---|---|
| Free pages of the thread that writes the journal copy | 5 to 7.5 | Each snapshot is assembled in a string that doubles, and free pages decay only while their thread allocates | A follower purges every 250 ms |
| Free pages of the term's threads | Up to 1.2 | The single purge ran before the term and the dashboard's last sample were freed | The same |
| The last snapshot | 2.5 | `std::async` keeps its arguments until the future is read, at the next snapshot | It is freed after the write |
| Pages of the program that only a leader runs | 1.0 | | None; bounded |
| The allocator's tables for the term's threads, partly used pages and larger connection buffers | About 2.4 | | None; bounded |

The first and the third row also step up whenever the snapshot passes a power of two. With the purge alone, a follower had 37 MB
before a term and 40 to 42 MB after one. `dirty_decay_ms:0` gave 1 MB less, but would make the leader fault in every freed page
again. `narenas:1` and `tcache:false` left 4 MB and 2 MB of the step, and lowered nothing. jemalloc's heap profiler aborts in the
static program.

The soak test with three schedulers then passed twice on an otherwise idle machine with 8 cores, with the limits of the check
unchanged. In the second run, 1 of 15,261 scans was over a disk limit, within the sampling exception.

| Run | Faults of workers, of members | Jobs | Attempts | Followers, MB | Leader, MB | Violations |
|---|--:|--:|--:|---|---|--:|
| 1,800 s, seed 2001, with these changes | 687, 94 | 7,645 | 38,448 | 43.6 to 42.7, 43.4 to 46.2, 42.9 to 41.5 | 67.7 to 65.6 | 0 |
| 1,500 s, seed 2202, also with the planner | 555, 84 | 5,126 | 28,442 | 43.1 to 43.9, 47.9 to 40.9, 46.2 to 41.0 | 69.8 to 67.7 | 0 |

## Runs for 0.4.0

A model instance that wrote none of the product compared the promises of the design, `guarantees.md`, `failover.md`, the rare
cases and the held jobs with the checker. Each of the six promises has a check. No random load held a job, so `load.py` got
`--hold-rate`. Its default of 0 leaves the earlier seeds unchanged. The other gaps are the first three limits below.

| Run, with three schedulers | Commit | Faults of workers, of the leader | Jobs finished / cancelled / failed / held | Attempts | Violations |
|---|---|--:|--:|--:|--:|
| [Three congested links](#three-congested-links), 18 one-core machines, 200 s, seed 8101 | `5226433` | 3, 0 | 48 / 8 / 4 / 0 | 3,957 | 0 |
| `chaos.py --duration 120 --seed 4001 --resume-rate 1 --hold-rate 1 --job-count 5` | `5226433` | 47, 7 | 74 / 7 / 10 / 15 | 1,514 | 0 |
| Soak, 1,800 s, seed 2001 | `0a8251b` | 670, 81 | 4,627 / 136 / 39 / 0 | 30,218 | 0 |

No scan was over a disk limit. The congested run had the earlier load and caps, but 14 workers instead of 16. Four had a limit of
50 MB, so it was checked with `--tight-disks`, which accepted its 70 restarts. The leader logged no loss or exclusion of a worker.
In the soak, every feature occurred during a fault, with 72 failovers. One follower went from 44.4 to 49.4 MB, 0.6 MB below the
allowance.

Timeouts, dispatch and admission changed after these runs, so two further models that wrote none of the product ran the following.
All had three schedulers, on one busy machine with 32 cores. "Holds" is
`chaos.py --duration 420 --resume-rate 0.7 --hold-rate 1 --job-count 4`.

| Run | Commit | Faults of workers, of the leader | Jobs finished / cancelled / failed / held | Attempts | Violations |
|---|---|--:|--:|--:|---|
| Holds, seed 5101 | `549848a` | 166, 24 | 199 / 37 / 16 / 32 | 4,841 | 4 `needless_rerun`, 1 of them false |
| 420 s, seed 5102, 7 workers, tight disks | `549848a` | 156, 22 | 620 / 31 / 13 / 13 | 5,372 | 0 |
| Holds, seed 5101 | `9a633f4` | 165, 26 | 235 / 39 / 25 / 38 | 5,556 | 7 `needless_rerun`, 5 of them false |
| Holds, seed 5104, with the checker of `a904ba1` | `9a633f4` | 170, 27 | 233 / 43 / 26 / 39 | 5,417 | 2 `needless_rerun` |
| Soak, 1,800 s, the default seed | `9a633f4` | 684, 92 | 5,243 / 182 / 60 / 0 | 30,353 | 0 |

No run had a wrong result or a scan over a disk limit. In the soak, every feature occurred during a fault, with 87 failovers, and every
resource was level. **None of these three "Holds" runs passed.** Three of the four [later ones](held-jobs.md#an-irreplaceable-output-that-loses-a-holder)
with a verdict did.

| Alarms | Cause | Change |
|---|---|---|
| 3 at `549848a` | A `rerun = "equivalent"` task was recomputed after it had delivered its results, so the takeover adopted none of its descendants | `7918507`, which [gave a wrong result](code-review-checks.md#the-products-changes) |
| 1 at `549848a` | The check counted a replica that an old directory brought back after the job's end | `d632799` |
| 5 at `9a633f4` | The check ignored losses in the new job. An adopted task had been read, and ran again because a lost descendant needed its deleted outputs | `a904ba1` applies the rule for other reruns |
| 4 at `9a633f4` | A held output of a `rerun = "never"` task lost one of its two holders. A held job made no new second copy, so the takeover deleted the remaining one, and ran that task and its descendants again | [Fixed afterwards](held-jobs.md#an-irreplaceable-output-that-loses-a-holder); that section has the later runs |

**What these runs do not cover.** `8235570` changed the core's mirroring after them. No history from several machines is later than
`5226433`, and none has two sites, slow disks or holds. Two attempts gave no result. The machines of the first (`0a8251b`) were
released before the history was copied. The second (`8235570`, 20 machines) was stopped before its load began, because no
machine time was left. It would also have repeated the congested links.

### The repeat at `10c50ae`

Another model that wrote none of the product checked these. **None ran on separate machines.** All shared one busy machine with 32
cores. In the first two runs, each of 16 workers had a network namespace. Three workers had 20 Mbit/s each way, or two sites shared
100 Mbit/s. Those links had no added delay, and the directories were on tmpfs, where a sync costs nothing.

| Run | Schedulers | Faults of workers, of the scheduler | Jobs finished / cancelled / failed / held | Attempts | Violations |
|---|--:|--:|--:|--:|---|
| Three congested links, 200 s, seed 8101 | 3 | 3, 0 | 62 / 12 / 6 / 0 | 5,110 | 0 |
| Two sites, the same load | 3 | 16, 0 | 19 / 4 / 2 / 0 | 1,581 | 0 |
| Holds, seed 5101 | 1 | 167, 50 | 235 / 39 / 23 / 37 | 5,370 | 0 |
| Holds, seed 5101 | 3 | 166, 24 | 226 / 37 / 24 / 37 | 5,206 | 0 |
| Holds, seed 5104 | 1 | 165, 46 | 164 / 35 / 16 / 27 | 4,011 | **1 `needless_rerun`** |
| Holds, seed 5104 | 3 | 169, 25 | 230 / 45 / 21 / 37 | 5,116 | 0 |
| Soak, 1,800 s | 1 | 687, 199 | 12,211 / 169 / 48 / 0 | 35,751 | 0 |
| Soak, 1,800 s | 3 | 677, 87 | 4,155 / 170 / 51 / 0 | 27,250 | 0 |

The soaks ended after that model's review, so only the history checker has judged them.

The first two were checked with `--tight-disks`, and had 59 and 4 interrupted attempts. With two sites, every worker counts as slow,
which weakens the checks that need a healthy worker. In the congested run, no member logged a loss or exclusion of a worker, and the six
failures are resumes in which a random task did not reproduce its outputs.

The violation followed three takeovers within 20 ms. The earlier ones had closed the holders' connections, so the third deleted all three
copies of an output with `rerun = "never"` and ran its task again. By the log and the code, that is the first finding below.

The model also varied the regression test of `10c50ae` in the simulator, on two workers. Both findings concern a held output with
`rerun = "never"`, and neither gives a wrong result.

| Scenario | Before `10c50ae` | At `10c50ae` | Cause |
|---|---|---|---|
| Both holders' connections are reset 12 ms before the takeover | Adopted | Both copies are deleted, and the task runs again | A reconnecting worker counts neither as a safe holder nor as a copy target |
| An eviction, a scheduler restart or failover, and the loss of one disk near the takeover; 120 combinations | The job fails in 5 | The job fails in 4 | `is_evicted` is not journaled, so the single copy is adopted |

| Simulator mode | First seed | Seeds | Failing |
|---|--:|--:|---|
| Default | 40000000 | 400,000 | **2** |
| `--hold` | 41000000 | 10,000 | 0 |
| `--hold --minimal-disks` | 91000000 | 4,000 | **4**, all [known](code-review-release.md): 91000483, 91000740, 91002770 and 91003210 |

| Seed | Cause |
|---|---|
| 40276710, promise 5 | The scheduler deleted the producer's copy of one output, because a peer had a durable one, while the task's other output was still being synced. After a scheduler restart, `is_unconfirmed_download` rejected the peer's copy, so the unsaved attempt was discarded on a healthy worker |
| 40288018, promise 3 | After `disks_full`, a drain released the last copy of an unreferenced input file. Before the `Shutdown` was sent, the report of a corrupt replica made reruns need that file. The checker judges the message when it is sent |

## Known limits of the check

- A history does not show when an output's sync ends, so no feature proves that a run had early copies. The simulator and
  `test_early_copies.py` cover them.
- `reruns.py` takes a copy on another worker as proof of a commit. After a dropped early copy, it could report a valid rerun.
- The soak holds no job, and `--tight-disks` turns off the check for needless reruns after a takeover.
- The simulator accepts any takeover that does not adopt a `rerun = "never"` task, and its default seeds hold no job.
- No other job writes to a results directory between a hold and its takeover.
- A feature counts during a fault on any machine, not only on one that takes part in it.
- With `--tight-disks` and equal limits, every worker counts as tight. A task without a hint may
  [exceed the limit briefly](history-checker.md#the-exception-to-the-disk-limit) there, and may start again once it has
  begun to write, however full the disk is. An excess between two scans is not seen.
- Growth is judged only after 300 s beyond the warm-up, and the scheduler's only after 1,000 ended jobs. The runs on
  machines do not sample it.
- The memory and descriptors of a member's etcd are not sampled. Faults restart the members every few minutes, so a slow
  leak in one shows only with `--targets workers`.
- The checker does not time a failover or see that a task is frozen, and `chaos.py` never cuts the leader off from the
  workers only. Scenario tests and the runs on machines cover these.
- The load always has large disks too, so "a job that fits finishes" rests on the simulator. Its resumes change no worker
  variable or sheet column, and have no optional input; only integration tests cover those rules.
- No test asserts that two copies are on different machines when several workers share one.
- The runs with congested links and clock steps were not repeated on machines for 0.3.0's final code.
- `--max-priority` mixes job priorities, but nothing checks the order in which their tasks start.
- The fault log is complete only at the end of a run, so checking a run in progress gives false alarms.

## jemalloc's thread caches

The program now sets `tcache_max:1024`, which keeps the cache for the small blocks that the scheduler allocates most. In two
runs of 420 s (seeds 1804 and 1805), the stable worker went from 51.9 to 49.6 MB and from 49.1 to 49.4 MB. Neither had a
violation, and none of their 25,406 scans was over a disk limit.

The speed was measured together with the [change to disk sampling](disk-limit.md#a-late-sample), on 8 workers and an otherwise
idle machine with 32 cores. That machine slowed during each series, so the version that ran second lost: the new one by 6%, and in
the reverse order the old one by 3%. These are the medians and ranges of both series.

| | Before | After |
|---|---|---|
| control, 20 runs | 1.16 s (1.00 to 1.65) | 1.21 s (0.97 to 1.60) |
| joint, 10 runs | 4.09 s (2.70 to 5.45) | 4.12 s (2.68 to 4.79) |
| disk-limited, 10 runs | 13.8 s (11.8 to 14.7) | 13.6 s (11.8 to 15.1) |
| Scheduler updates/s at `--scale 0.1`, 5 runs | 142,000 (135,000 to 147,000) | 145,000 (136,000 to 151,000) |
| Its peak memory | 97 MiB | 88 MiB |
