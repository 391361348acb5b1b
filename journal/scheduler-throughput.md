# Scheduler throughput, CPU time and stalls

## Problem

The goals are 300,000 updates per second, 50 microseconds of CPU per task on the control workload, and no turn of the
event loop over 100 ms. The first complete version (df3c0c8) reached 132,000 and 135,000 updates per second, 123 to 130
microseconds, and turns of 137 and 240 ms.

All figures come from `bench/emulator/measure_scheduler.py` unless another command is named, on 32 virtual cores that
others were using, at load averages of 30 to 85. Wall times varied twofold between identical runs. So most comparisons
ran both builds at the same time and compare the CPU time of the loop's thread. Placement changed during this work, so
figures of different rows are not comparable.

## Changes that stayed

| Change | Measure | Before | After |
|---|---|---|---|
| Test for a sole copy first in the eviction scan (baef4c3) | The scan's share of all samples | 28% | 14% |
| Copy-on-write object rows (521ff6f) | Longest turn, CPU time | 78 to 90 ms | 28 ms |
| A backlog of workers' frames; sockets only every 50 ms while it is not empty (8cb417f) | Loop CPU per campaign | 30.8 s | 24.6 s |
| Downloads in a hash table instead of a B-tree (03f6f3f) | Loop CPU per campaign | 29.7 s | 28.9 s, within the noise |
| A budget for source searches per turn (7b6543c) | Longest turn of a broadcast to 4,000 workers | 531 ms | 46 ms |
| A flag for sole copies on the replica (e6384b8) | The scan's share on 4,000 workers with full disks | The largest entry, by 4 times or more | 4%, in another phase of the run |

## Pacing

On the control workload, 61% of the CPU time was in the kernel: a sync, five wake-ups, and a read and a write per worker
for each turn of about 8 tasks. Only fewer turns reduce that. A fixed delay would slow a serial chain of short tasks, so
the interval is proportional to the recent message rate.

`bench/run_benchmark.py control --workers 8` with real workers, four seeds, builds alternating, load average about 55:

| Longest interval | Microseconds per task | Makespan, s |
|---|---|---|
| None | 79, 110, 87, 133 | 1.33, 2.00, 1.82, 2.45 |
| 3 ms | 72, 126, 79, 148 | 4.97, 3.72, 1.60, 2.88 |
| 10 ms | 52, 55, 77, 141 | 1.68, 1.84, 2.36, 3.37 |
| **10 ms, or 2 ms while a worker starves** (c18d05f) | 41, 51, 68, 148 | 1.21, 1.41, 2.10, 3.46 |

The cost per task follows the makespan: when the machine's load slows the workers, fewer tasks share a turn. The
expectation was that a millisecond or two would do. It does not at 3,000 tasks per second, where a turn's fixed cost of
several hundred microseconds needs about 30 tasks to share it. The attempts queued on each worker hide the delay.

## Saturation on 4,000 workers

Instant tasks on 4,000 workers offer more load than the scheduler can take. That exposed four faults in turn.

1. A client's TLS handshake waited behind the frames of every worker, and timed out after 5 s. Workers' frames now go
   to a backlog, and handshakes and clients do not.
2. The tick was a timer handler inside the budget for reading. With thousands of full disks it took 80 ms, longer than
   its interval, so it ran in every turn and almost nothing was read. It now runs outside that budget, and its interval
   counts from its end (28cde0d).
3. Placement cost about 30 ms per turn and the backlog got 5 ms, so throughput fell from 10,000 to 1,000 tasks per
   second once the disks were full. The backlog's budget now follows the time that placement takes.
4. With 10 ms for sockets per turn, one round over 4,000 of them took so many turns that `status` needed 3 to 6 s. With
   25 ms it needed 0.5 to 1.7 s.

The first fixes for 3 and 4 were wrong for 400 workers: a backlog budget of up to 40 ms that also counted socket time,
and 25 ms for sockets at any size, gave turns of 110 to 170 ms of CPU time. The budgets now scale with the connections
and with placement alone, and dispatch takes 512 instead of 4,096 steps per call.

## Collapse under overload

A run on 4,000 workers at a load average above 110 did not recover: 3,382 healthy workers were declared lost, and only
808 reconnected even after the load had fallen. The listen queue was full at 4,097 entries. The loop accepted 16
connections per round, so by our reading each had outlived its peer's handshake timeout by then. The batch is now 256,
and ticks are skipped while the backlog is older than half a lease, which the scheduler treats as its own stall
(1e71824).

Both changes together, with `--lease 1500ms` and 2,000 saturating workers for 25 s:

| Build | Workers lost | Reruns | Tasks committed |
|---|---|---|---|
| Before | 0, 806, 617 | 0, 10,746, 7,539 | 134,000, 100,000, 118,000 |
| After | 36, 0, 5 | 5, 0, 3 | 125,000, 47,000, 105,000 |

The run with 47,000 commits spent its time on 23,000 handshakes. Heartbeats now bypass the backlog
([heartbeats.md](heartbeats.md)).

## The loss of 100 workers

The longest turn took 88, 127 and 118 ms of CPU time. The guess was the slices of the worklists, but smaller ones gave
128, 124 and 141 ms and were reverted. Limiting the second copies that fall due per tick gave 92, 111 and 93 ms, at a
higher load. Timers around each phase later found the cause; see the next section.

## Budgets by work

The longest turns of `loss` spent up to 92 ms in dispatch, over half of it in eviction scans. The limit of 512 steps
applied to each of three calls per turn, and one step could scan a whole disk. In the turn of a cancel, half of the time
went to popping the job's stale early transfers, and the rest to a scan of every replica in the cluster. Every job's end
made that scan, however small the job.

Each phase now stops after a count of table entries (`work_budget.h`). A clock would bound time better, but the state
machine would no longer be deterministic.

| Change | Longest turn in CPU time | Before | After |
|---|---|---|---|
| 8,192 entries for every phase | `loss`, load average 34 and 46 | 111 ms | 85 ms |
| 4,096 for dispatch, 12,288 for transfers and deletes, and a limit on stealing (d59c562); includes the longer flush delay | `throughput`, load average 12 and 64 | 88 ms | 48 ms |
| A job's end drops whole tables and skips workers without its replicas (d59c562); not measured without the budgets | `cancel`, before on 400 workers and after on 1,000, load average about 35 | 82 ms | 55 ms, and the cancel's own turn was not the longest |
| A component's holds are released in slices (f05292f) | `throughput --scale 10`, quiet machine | 127 ms | 105 ms, in a turn of which 36 ms were placement |

The simulator's jobs never exhausted the default budget: its history hash was the same with and without the slicing.
Seeds now draw budgets of 4 and 32 too.

## Ten times the job

Profiles of df242f7 by kind of function, in seconds of CPU time, at load averages of 12 and of up to 46:

| | 400 workers | 4,000 workers | Ratio |
|---|---|---|---|
| State machine and the rest | 19.8 | 367 | 18.5 |
| Kernel | 7.8 | 196 | 25 |
| TLS, Asio and connections | 2.7 | 97 | 36 |
| Protocol Buffers | 2.3 | 35 | 15 |
| Partitioning | 7.9 | 84 | 10.7 |
| Total | 40 | 778 | 19 |

The guess was a scan over all workers per event. None showed. Instead, sockets were flushed every 50 ms whatever their
number, while a round over all workers took ten times as long. Each frame therefore carried less, and each worker's
tables had left the cache before its next frame. Now the flush delay of a saturated loop grows with the connections, the
oldest go first, and a connection's frames are merged into one (222b7b5).

With that and the budgets, four times the job cost 3.7 times the CPU on the busy machine (167 s against 45 s; sockets and
TLS 31 s against 9.5 s). The flush delay and the merging were not measured apart. The other users' load explains part of
the old ratio, and df242f7 was not run at ten times the size on the quiet machine. There, the new code took 306 and 328 s
against 26 to 35 s; the second run waited 27 s for its host's CPUs.

The control workload's 51 µs per task was not optimized: its profile is flat, and the quiet machine gave 31 to 45 µs. So
the miss probably came from the other users' load. Turns after a restart took up to 82 ms on the quiet machine and up to
46 ms on the busy one; the cause is not known.

## What failed

| Attempt | Result |
|---|---|
| Transparent huge pages (`MALLOC_CONF=thp:always`), half-size job | Loop CPU 12.4 and 12.5 s against 14.2 and 13.4 s, but 48 MiB more memory and a turn of 122 to 140 ms in each run. Not used |
| Software prefetches of the object, row and replica entries of each task and frame | 27.1 and 26.9 s against 27.2 and 28.5 s. Not worth a file of its own; not measured on 4,000 workers |
| Huge pages again, on 4,000 workers, both runs at once | Loop CPU 84 s for 470,000 tasks against 88 s for 459,000. Not worth the risk of long page faults |
| Prefetches again, on 1,600 workers, both runs at once | No gain at first: GCC 12 had removed the calls of `flat_hash_map::prefetch`, which it takes for pure. With them forced inline, loop CPU 114 against 117 s. Not used |
| The flag for sole copies, on 400 workers | 33.7 against 33.9 s: a placement change had removed most scans by then. It was dropped, and restored for 4,000 workers |

The profile that remains is flat: no function has more than 6% of the loop's samples, and the largest are lookups in the
per-worker hash tables. The machine has no hardware counters to confirm that these are cache misses.

## After the rewrite into core, model and policy

The rewritten scheduler (aba301a) missed the goals for throughput, latency and the longest turn. The changes below
shortened the turns, but throughput and latency still miss. Identical runs on the shared machine (load average 30 to 95)
varied by more than any one gain, so most rows give a share of the loop's samples in one profile.

| Change | Measure | Before | After |
|---|---|---|---|
| The disk profile is rebuilt in slices, and new estimates are applied in slices; not measured apart | Longest turn of `random-order`, CPU time | 221 ms | 87 ms |
| One request queue per source, and only the most urgent postponed requests are retried | Share of `start_transfers` | 15.2% | 12.7% |
| A pause after a failed eviction scan, in proportion to the replicas | Share of `make_space` | 10.7% | 3.7% |
| A victim's full disk counts as a wait per task when stealing | Makespan of the simulator's quick `full-losses` | 5,506 s | 4,707 s |
| A waiting task's home is revised at powers of four instead of two | Loop CPU, both runs at once | 44.4 s | 46.5 s; kept because the revisions come in bursts |
| That, rebooking only the classes whose mean has changed, and spreading periodic checks over the ticks | `latency`, p99 | 86, 59 ms, shared machine | 42, 35, 32 ms, quiet machine; not comparable |
| All of them, with unrelated commits of the same hour; quiet machine, seed 3 | Loop CPU; longest turn; updates/s | 37.6 s; 84 ms; 209,000 | 32.5 s; 39 ms; 212,000 |

The guess was that CPU time alone limits throughput. It does not: with seeds 1 and 2, neither build finished within 62 s
on the quiet machine. Before the change to stealing, two of five runs on the shared machine were stopped after six
minutes, with thousands of ready tasks, none running, and over 300 empty workers. Full workers held tasks that needed
space. Each transfer reset the time for which they counted as blocked, and a steal showed a gain only if it took the whole
queue. After the change one run still took 123 s, with 153 of 400 disks nearly full. A thief then needed half of its disk
spare, and now needs a quarter; the four runs since on that machine took 54 to 66 s. The cause of the two unfinished
runs on the quiet machine was not examined.

## Before the release of 0.3.0

`1823cae` on a quiet machine, beside the figures at the end of the previous section. The builds did not alternate.

| Measure | Earlier, quiet | Earlier, load average 30 to 60 | `1823cae` |
|---|---|---|---|
| Updates/s | 212,000; two runs unfinished after 62 s | 148,000 to 181,000 | 296,000, 283,000, 289,000 |
| Loop CPU, s | 33 | 44 to 55 | 34, 35, 34 |
| Longest turn of `throughput`, ms | 39 | 56 to 326 | 49, 80, 81 |
| Longest turn of `cancel`, ms | 44 | 91 | 91 |
| Longest turn of `loss`, ms | Unfinished after 62 s | 207 | 65 |
| `latency`, p99, ms | 42, 35, 32 | | 86, 49, 60 |

The loop is now busy for 99% of a `throughput` run, so the waits for full disks are gone. The latency and the longest turns
became worse, and those turns are CPU time. The cause was not traced.

## The latency of 0.3.0

The p99 from a put to its acknowledgement was 18 to 22 ms in 0.2.0, and 49 to 86 ms in 0.3.0. The guess, in the section above, was
longer turns. A trace of every turn's phases refuted it: in 30 s with a p99 of 59 ms, no turn took over 20 ms of CPU time, and the
backlog was always empty. But 598 of 3,385 turns ended with deferred work, which the loop took for saturation. It then read and
flushed sockets only every 50 ms, at a load of 30%. The rewrite had sliced more of placement, and so deferred work more often. Now
only a backlog counts as saturation.

Both builds alternated on an idle machine with 32 cores and seeds 1 to 3. Its host was busy during the first two.

| | Before | After |
|---|---|---|
| `latency`, p99, ms | 49, 45, 32 | 26, 27, 19 |
| `throughput`, updates/s | 205,000, 232,000, 298,000 | 209,000, 242,000, 265,000 |
| `control`, µs per task | 62, 59, 43 | 51, 55, 53 |

None of these further changes was kept. Except for the last, they ran in turn on a machine with 8 cores, on seeds 1 to 3.

| Change | p99 with 0.3.0's placement, ms | With the planner, ms | Cost |
|---|---|---|---|
| None | 24, 23, 23 | 22, 20, 22 | |
| Also send durable frames between the backlog and placement | 24, 23, 22 | | |
| Pace turns by 8 instead of 10 ms | 21, 38, 26, run later | 22, 21, 21 | `control`: 58 to 59 µs per task against 55 to 57 |
| Pace them by 6 ms | 20, 16, 17, together with the second row | 20, 21, 21 | 57 to 68 µs |
| A quarter of the work budget, on a busy machine | 31 against 28 | | `throughput`: 125,000 updates/s against 147,000 |

With the planner, workers starve more often, so the pace is 2 ms in most turns anyway. The long turns are now those that build a
placement problem, at about 10 ms each.

The planner moves fewer objects, so that column was at 36,000 updates/s. With shorter tasks, for 39,000 to 43,000, the p99 was
23, 22 and 27 ms. Later, with zones, it was 29, 42 and 27 ms, and in a repeat 30, 23 and 24 ms. In the three runs of that repeat the
host stole 13.4, 1.9 and 0.4 s of CPU time; it was not recorded for the others. So the goal is met with little margin, and only
while the host is quiet.

Three members ran on machines with 4 cores each, and the emulator on a fourth. 0.3.0 had a p99 of 47 to 245 ms per 5 s on such
machines; it was not run again. The rows used different machines or ran minutes apart, so their differences may be noise.

| Build | Updates/s | p99 over 30 s, ms | p99 per 5 s afterwards, ms |
|---|---|---|---|
| The change above and the extra send, with 0.3.0's placement | 38,000, 39,000 | 29, 31 | 17 to 36 |
| With the planner and the changes to etcd's memory | 42,000 | 34 | 30 to 39 |
| Also with zones; three jobs in turn on one group | 40,000, 42,000, 41,000 | 37, 46, 53 | 33 to 54 |

In the last row the median rose from 15 to 24 ms from job to job, while a commit took 6.5 to 9.2 ms. That was not traced.

## Before the release of 0.4.0

`0a5ae17` alternated with 0.3.0 on a quiet machine, with seed 1:

| | `0a5ae17` | 0.3.0 |
|---|---|---|
| `throughput`, updates/s | 296,000, 327,000, 308,000 | 259,000, 278,000, 296,000 |
| `latency`, p99, ms | 25.8, 25.8, 21.8 | 57.9, 47.9, 52.9 |

docs/scheduler-scale.md has the figures of `9a633f4`. These are worse than the recorded ones of 0.3.0; the builds did not alternate:

| Measure | 0.3.0 | `9a633f4` |
|---|---|---|
| `control`, µs per task | 42 | 171, 146, 152 alone, and 170 beside other scenarios; 63 in one run without plans |
| `queue --scale 10`, CPU s | 17.4 | 30.1 |
| Longest turn after a restart, ms | 124 to 169 | 168 to 207 |
| Longest turn of `hot-objects` and `stencil`, ms | 61, 96 | 102, 107 |

The host stole 14 and 7 s of CPU time during the `latency` runs with a p99 of 47 and 28 ms, and none during that with 25 ms.

Figures that left the docs because they were not measured again: the last row of the table of three machines above; 71 to 374 MiB of
anonymous memory in each member's etcd after each submit and job of four, 56 to 69 MiB 15 s after the last, and 85 MiB of mapped
files; and up to 40 ms for recomputing the critical paths of 200,000 tasks. No run over a network has reached 150,000 updates/s.
