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

## Expectations that were wrong

These tests of mine demanded more than the design promises. Each limit is now in `docs/guarantees.md`.

- **Killing a worker and its supervisor at once** leaves the children of a task's first process running, which overlaps
  the next attempt. A pipe with `F_SETSIG(SIGKILL)` per attempt could end the process group, but it puts a descriptor
  into every task, and was not built. The supervisor was renamed so that `pkill -KILL handoff` spares it, and the test
  checks the first process only.
- **No attempt restarts under a tight disk limit.** The first producers start before any size is known, and one may be
  killed to keep the limit. The test accepts that for the first attempt of each slot only.
- **A lone worker is declared lost.** While all workers are silent, the scheduler suspects itself.
- **A file uploaded to a lone worker survives that worker.** It has one copy.

## Open

- With 2 MB disks and tasks that need up to 2 MB, unpredictable sizes killed about one attempt in ten, and jobs failed
  as too large while the workers held 4 of 9.5 MiB. No scan exceeded the limit.
- Once, in another checkout's test run on the busy machine, a worker ended without a log line 0.5 s after SIGSTOP. The
  kernel logged nothing, and the test did not print the exit code then. 508 further stops under load and every later
  run did not repeat it.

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
