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

The machines have one core each, except the client with four, and five of the workers have a limit of 70 MB. Seven jobs
run at a time, with about 100 tasks and outputs up to 8 MB, or a broadcast of 100 MB.

| Phase | Faults |
|---|---|
| No worker is lost, 220 s | Scheduler: 3 power losses of up to 35 s, a pause, a partition, steps of its clock and of a worker's, and 100 IOPS with 3% packet loss. Workers: links of 20 and 40 Mbit/s, 5% loss with delay and reordering, a disk of 8 MiB/s, and 5 drains. The client: 2% loss |
| Everything, 310 s | Workers: 8 power losses, 2 pauses, 5 partitions (one-way, of three workers, from peers only), 4 drains, slow and lossy links, capped disks, and one that never returns. Scheduler: 2 power losses. Then power loss on all of them at once. At the end, a power loss of the client after a delivery |

The first of these runs also showed two errors of the check. The load waited for a job that `run` had never submitted,
which was reported as a hang. And 31 objects seemed to have a single copy because a destroyed machine had taken its scans
along; that machine now only loses power for good.
