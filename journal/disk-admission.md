# Disk admission

## Problem

A campaign that writes 10 times the disks should be at most 1.2 times slower than without a limit. That held only while a
group fitted on one or two disks. Figures are from the simulator, as means of 3 or 6 seeds. Tasks take about 15 ms, which
exposes every wait.

| Case | Workers, limit, link | No limit, s | Before, s | After, s | Moved per byte, after |
|---|---|--:|--:|--:|--:|
| disk-limited | 16, 94 MB, 100 MB/s | 2.43 | 2.78 | 2.74 | 0.01 |
| disk-limited | 4, 94 MB, 1 GB/s | 1.07 | 1.29 | 1.33 | 0.02 |
| independent, cohorts of 114 MB | 4, 100 MB, 1 GB/s | 0.85 | 2.24 | 1.43 | 0.50 |
| the same | 8, 50 MB, 1 GB/s | 0.84 | 5.72 | 3.37 | 1.06 |
| joint, batches of 450 MB | 4, 200 MB, 1 GB/s | 0.97 | 1.85 | 1.39 | 0.21 |
| the same | 8, 100 MB, 1 GB/s | 0.55 | 1.39 | 0.99 | 0.62 |
| tight-disks | 8, 79 MB, 1 GB/s | 0.91 | 10.89 | 3.10 | 1.17 |
| tight-disks | 16, 79 MB, 100 MB/s | 1.84 | 26.38 | 14.19 | 1.17 |

The goal is missed wherever a group exceeds one disk: its bytes must then cross links, which they need not without a limit.

## Each change's own gain

| Change | Gain |
|---|---|
| The pause after a failed eviction grows with the replica count instead of being 40 ms | independent on 8: 5.7 to 4.6 s; tight-disks on 16: none |
| An idle cluster starts a fitting task in the same turn, not at the next 50 ms tick | Measured only with the next two: tight-disks on 8, 10.5 to 5.5 s |
| Roots of an older group may be stolen from a blocked worker | tight-disks on 16: 20.7 to 15.8 s |
| Steals repay their link time (`work-stealing.md`) | tight-disks on 16: 20.0 to 15.8 s |
| A root that stays blocked goes to the shared queue | joint on 4: 1.65 to 1.28 s |
| A part's budget leaves room for 2 tasks instead of 3 | independent on 4: 1.95 to 1.55 s; tight-disks on 16: 15.8 to 17.1 s, a loss |
| Roots leave at most 15% of a disk to consumers instead of 25% | tight-disks on 16: 17.1 to 15.0 s |
| Early transfers fill 75% of a disk instead of 60% | tight-disks on 16: 17.1 to 14.9 s |
| The plan waits for 12 size samples while outputs are small for the disks | Two batches of `full` on 16 workers, 10 seeds: 57 to 95 s became 63 to 76 s. One sample had given 8 or 11 parts by chance |
| Reruns of roots are admitted as roots, not as consumers | `full` on 100 workers with losses: 445 to 409 s |

## Failed

- Waiting for 12 samples on small disks too pinned more outputs: joint on 8 went from 1.0 to 2.4 s.
- Replanning whenever early sizes grew by 15% helped joint on 4 (1.28 to 1.16 s) and hurt it on 8 (0.98 to 1.07 s).
- Removing the delay before a second claim gained nothing, so that timer was a wrong guess.
- A part budget of 90% moves fewer bytes on `full` (0.565 against 0.604) but takes 374 s instead of 358 s; 70% takes 377 s.
- Reserving a whole group's space while it recovers from a loss did not prevent the failures below (54 against 55).

## Jobs that fit and still fail

The last copy of a needed object is never dropped, so disks that are full of half-finished groups are final. We ran 384
campaigns on 4 and 8 workers whose disks add up to at least 480 MB (batches that write 450 MB) or 320 MB (cohorts of
114 MB).

- Without losses, none of 192 failed. With 30 losses per worker and hour, 6 of 192 did, and 12 before reruns were admitted
  as roots. A loss reopens several finished batches at once.
- Below those sizes, 4 CPUs per worker can fail where 1 CPU succeeds: every CPU runs a root before any size is known, and
  those outputs stay until their group's turn.

## Leaving space to the leading group

Listing the stored bytes per group in those failures showed 3 to 7 groups that each lacked some of their roots. A sweep
then showed the same deadlock without any fault: several jobs that each fit alone failed together. Parts are admitted per
worker, so two groups that each need all disks can each claim half of them.

The rule is the banker's algorithm with one step (`root_admission.cc`): a root leaves to a started group that needs less
than its own the space to finish. Failed runs, all simulated:

- **Jobs**: 2, 3 or 6 jobs with groups of 96 MB on 4 workers with 40 to 120 MB, without faults; 120 runs.
- **Losses**: batches that write 450 MB on disks of 480 to 640 MB in all, 8 to 30 losses per worker and hour; 108 runs.

| Design; each row changes the one before | Jobs | Losses | Cost |
|---|--:|--:|---|
| No rule | 71 | 38 | |
| Reserve the leader's ready roots below 80% of each disk | 44 | 15 | Would serialize all groups of a large cluster that is 80% full |
| Reserve half a group more instead; force deferred roots only after every job had its turn; defer roots of unknown size | 21 | 15 | |
| A group also leads while it has ready consumers | 1 | 9 | Roots of unknown size would wait for any large job |
| Compare needs, from the peak number of stored roots in the planned order | 1 | 5 | `full` on 16 workers: 66 s became 144 s |
| A root on its planned worker yields only to a group that may use that disk | 8 | 16 | `full` on 16 unchanged; with losses 176 s became 196 s |
| Reserve a quarter of a group, and let the worker count as starving, not as blocked | 14 | 14 | With losses 177 s |
| **Chosen**: the exemption holds only within one job | 3 | 16 | The other shapes and `full` without losses are within their noise |

A blocked worker hands its roots to the shared queue, which scattered the deferred groups: bytes moved per byte written
rose from 0.58 to 1.0. That, and not the wait, was most of the cost.

Failed:

- Parking deferred roots in a queue of their own (7 failures with losses). A worker without queued roots claims further
  parts, so one worker could have taken the whole job. Looking up the leader's first root behind the head needs no queue.
- Exempting only groups whose parts are all claimed: 4 and 10 failures, but 4 of 10 seeds of `full` took 2 to 5 times as long.
- Protecting valuable second copies from eviction, since each deadlock began with lost batch outputs. It cut the failures
  from 27 to 7 of 120 in one variant, but runs then took several times as long or did not end, and on `full` with 48
  workers it saved no rerun work (10.7, 7.3, 8.4% against 10.9, 7.6, 8.1%).
- Dropping the outputs of a younger group would end every such deadlock, and break the promise that a needed copy stays.

## Several jobs on tight disks

The jobs then finished, but slowly: 60 groups of 96 MB on 16 workers with 32 MB each took 15.9 s as one job and 43.2 s as
six. Each free worker served the job with the fewest CPUs, so every job had a group that was claimed only in part.

| Change | Six jobs, 1 CPU per worker | 4 CPUs |
|---|--:|--:|
| None | 43.2 s | 26.8 s |
| Add up the growing parts of all jobs on a worker, instead of taking the largest (dropped) | 43.2 s | 26.8 s |
| **A large part starts no group while the worker could claim a part of another job's started group** | 17.3 s | 14.2 s |

One job with 4 CPUs takes 8.3 s. With ample disks nothing changes, because no part is large.

## Guessed reservations

`test_producers_wait_for_slow_consumers` failed in 2 of 160 runs, with four copies at once on two cores. Both times a worker
with 10 MB stored five outputs of 2 MB. Four producers had started on guesses of about 1 MB, the first commit gave an
estimate, and a fifth was admitted while the other three still counted with their guesses. The worker then killed an attempt
within its reservation: once the fifth producer, once a consumer of 1 kB.

Admission now first raises the worker's guessed reservations to the estimate. After that 0 of 480 runs failed (160 each on
three commits). The worker still knows only the guess, so a kill for disk space is judged against the guess.

The worker's choice of a victim is unchanged. It prefers a running attempt that is over its reservation, and kills another
only if the limit is already exceeded and no such attempt is running. Sparing it would leave the disk over its limit.

## Why groups still took the leader's space

Every final stall that we listed had disks full of last copies of several unfinished groups, so the causes lie in admission
and not in `stall.cc`. Two sweeps of `handoff_simulator performance --link-rate 1GB`, harder than those above:

- **Jobs**, 45 runs per seed: `--jobs` 2, 3 or 6 of `--cohorts 10 --min-bytes 75000 --max-bytes 1500000`, with tasks of 0 or
  200 ms, on 4 workers with 40, 50, 60, 80 or 120 MB and 1, 2 or 4 CPUs.
- **Losses**, 18 runs per seed: `--cohorts 32 --batch-size 4 --min-bytes 100000 --max-bytes 2000000 --sleep-ms 300` on 4 or 8
  workers with 480, 560 or 640 MB in all and 1 or 4 CPUs, `--loss-rate` 8, 15 or 30, and `--replacement-s 10`.

Failed runs of seeds 1 to 8. In each row up to 3 more runs with losses were unfinished after 4,000 s.

| Change | Jobs, of 360 | Losses, of 144 |
|---|--:|--:|
| None | 96 | 16 |
| A: all jobs share the limit of one root of unknown size per CPU; each had queued its own | 29 | 16 |
| A and B: a group stays started while it has no ready task, and after a restart | 28 | 16 |
| A and C: a root on its planned worker also yields once its job has had a rerun | 29 | 16 |
| **A, B and C** | 28 | 4 |
| Also, a stall tries the leader's roots behind the heads of the queues (dropped) | 28 | 4 |
| Also, a rerun resets the limit of 32 spills (dropped) | 28 | 4 |
| Also, a stall opens the leading group out of order (dropped) | 27 | 4 |
| As two rows above, but C only for roots that are reruns themselves (dropped) | 28 | 11 |

Choosing the leader by its stored outputs as well as by its ready roots gained nothing (17 failures with losses against 15).

A, B and C alone made another shape worse: three jobs of independent on 8 workers with 4 CPUs and 140 MB failed in 13 of 80
runs instead of none. The other workers' guessed reservations were not raised yet, so the cluster looked emptier than it was.
With **D**, which counts their expected overruns, 1 of 80 fails. At 125 MB, 1 fails where 12 did before A to D, and with
2 CPUs and 100 MB, 1 where 38 did.

A to D on the new seeds 201 to 212, with every run continued to its end:

| Sweep | Runs | Failed before | Failed after | Makespan ratio where both finished |
|---|--:|--:|--:|--:|
| Jobs, with 1, 2 and 4 CPUs | 180 each | 14, 44, 76 | 0, 5, 20 | 0.95 |
| Losses | 216 | 41 | 16 | 0.91 |

Without losses, the makespans of joint, independent, shuffle, disk-limited, tight-disks and `full` are unchanged (8 or 12
seeds). With losses, the mean ratios of `full`, disk-limited and tight-disks on 16 workers are 0.90 to 1.00.

What remains:

- 24 of the 25 failures without losses are on disks of 40 MB, and 16 occur with a single job too. A `disk` hint on the roots
  cured only 12 of 43 such runs before D.
- 14 of the 17 runs with losses that failed or took over 4,000 s have 480 MB in all, for batches that write 450 MB.
- A prototype deleted, instead of failing the job, the root outputs of all groups but the one with the most stored bytes, at
  most 64 times. With A to C on seeds 101 to 112, none of 756 runs failed instead of 53, and 5 instead of 3 were unfinished
  after 4,000 s. It is not committed: it deletes last copies that pending consumers need, which promise 3 forbids and the
  simulator checks.

## Parts that fit the space that they will find

With 400 emulated workers, `full` sometimes ran 6 to 14 tasks at a time on disks that were half empty. A part was sized to
70% of a disk's capacity, and only a worker with at most 38% in use could claim it. Instant tasks had left outputs of all 200
groups on the disks before the first sizes revised the plan, so only the leading group went on. A large reference or
accumulated results have the same effect, in 0.2.0 too.

A part is now sized to the mean disk, less a copy of each hot input and a share of what the booking profile says will be held
at its turn. The cases are simulated, on seeds that were not used for tuning except in the last two rows:

- **Tight**: `tight-disks` and `disk-limited` with links of 100 MB/s, with 1 GB/s, and with the `one-core` preset.
- **Occupied**: nine campaigns whose reference takes 40% of each disk, or whose joint calls accumulate.

| Makespan without this change, as a ratio to that with it | Tight | Occupied |
|---|---|---|
| Subtract what stays | 1.00 (0.87 to 1.17) | 2.67 (up to 7.4) |
| A group stays whole up to about 85% of a disk, not 70% | 1.10 (up to 1.63) | 1.01 |
| The parts of a split group leave room for 8 of their largest tasks | 1.07 (up to 1.48) | 1.07 |
| Headroom of 8%, not 12% | 1.04 | 1.04 |
| Unclaimed tasks no longer leave a quarter of the pool to downloads | 1.08 | 1.16 |
| One deferred task is always offered, so that an idle worker claims and does not steal | 1.04 (up to 1.16) | 1.00 |

Together they take 0.83 to 0.94 of 0.2.0's time on `tight-disks`, 0.96 to 1.05 on `disk-limited`, and 0.07 to 0.62 on the
occupied disks. On real processes and a busy machine, `tight-disks` took 17.1, 20.0 and 17.2 s against 39.2, 33.9 and 32.5 s.

The goal of 0.5 in the simulator is missed. A third of the aligners' outputs have further readers anywhere in their batch, so
no variant moved less than 0.94 bytes per byte written. That alone takes 7.4 s of every 100 MB/s link, and 0.2.0 takes 14.3 s.
Small parts move 1.23 bytes per byte and keep the links 79% busy; large ones moved 0.97 and kept them 63% busy.

Not kept:

| Design | Result |
|---|---|
| No claim while an earlier task waits for admission | 1.00 with the changes above; up to 1.3 when parts are too large |
| Revise a group's plan at its first size, before its next task starts | 0.99 simulated; 54 s against 48 s on the emulator |
| Reserve the bytes of the requested downloads, in the pool or per worker | 1.00 to 1.02 |
| A worker may use its headroom for its last producers | 0.98 to 1.00 |
| Apply half of admission's margin only to new claims | A job failed for space after losing one of eight disks that were 87% full |
| After a loss, put the groups that hold the most first in the serial order | 0 instead of 1 failure in 72 `losses-*` cases, at 1.02 times the makespan |

The `losses-*` cases that still fail have 480 MB in all, for batches that hold over 80% of that at their peak. No second copy
fits, so a loss reopens every earlier batch, and those come before the half-finished one in the serial order.

## Real processes

One or two runs each on a busy machine. Disk-limited took 30.8 s against 28.3 s without a limit on 16 workers, and 11.5 s
against 11.9 s on 4. Independent on 4 took 6.8 s with 100 MB and 6.3 s with 200 MB, against 5.6 s. Joint on 8 took 6.0 s
with 100 MB and 17.3 s with 50 MB, against 4.9 s.

In one of five runs of tight-disks, the scan saw one worker 59 kB over its limit of 79 MB. The cause was not found. A task
that outgrows its reservation between two samples could explain it, and the smaller margins above make that likelier.
