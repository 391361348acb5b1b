# Fault tests and the history checker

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
log of the run below, the checker reported 35 reruns.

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

## Audit of the relaxed tests

The tests' author relaxed four expectations. A model instance that wrote neither the code nor the tests judged each
against the design.

| Relaxed expectation | Verdict | Result |
|---|---|---|
| Killing a worker and its supervisor at once ends the children of a task's first process | **Restored.** Two attempts ran at once, and `pkill -KILL -f handoff` is enough to cause it. Process tags help only once a worker restarts on that directory | The kernel kills the process group; see below. The test has its wrapper again |
| No attempt restarts under a tight disk limit | **Relaxation accepted.** The design learns sizes as tasks finish, and promises the limit and the retries, not a single attempt | The test still has `retries = 0`, requires `rerun_count = 0`, checks every scan against the limit, and allows a restart only for the first 8 producers |
| A lone silent worker is declared lost | **Relaxation accepted.** The design's grace period ends and this one does not. But the scheduler cannot tell this from its own partition, which must rerun nothing, and no other worker could take the work | Nothing tested it. A new test requires that the worker is lost, and its task moves, once another worker is heard |
| A file uploaded to a lone worker survives that worker | **Partly restored.** The design asks for two copies only "where there are two". But the test's submitter was still connected, so removing the file from the test hid a defect | The test has its file again, and a new one loses the file deterministically |

The `--tight-disks` allowance of the checker is lenient, but no test in CI turns it on.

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

## Open

- That task of seed 2. It puts each output a second time, and whether the refused put takes space was not checked.
- Once, in a test run on the busy machine, a worker ended without a log line 0.5 s after SIGSTOP, and the test did not
  print the exit code then. 508 further stops under load did not repeat it, and the audit found no cause in the code:

  | Suspect | Evidence against it |
  |---|---|
  | SIGHUP to an orphaned stopped process group | The tests' workers share pytest's group, and its other members lived |
  | SIGIO from a file lease, whose default action is a silent exit | `SigBlk` of every thread of a live worker includes it |
  | `EINTR` after the stop | The worker died before SIGCONT, and a stopped process runs no code |
  | The supervisor | It signals only after the lease has lapsed or the worker has died, and exempts the worker |
  | The OOM killer | `oom_kill` in `/proc/vmstat` was 0 |

  That leaves a signal from outside as the likeliest cause. The machine was shared, and had `pid_max = 32768`.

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
