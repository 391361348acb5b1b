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

## Real processes

One or two runs each on a busy machine. Disk-limited took 30.8 s against 28.3 s without a limit on 16 workers, and 11.5 s
against 11.9 s on 4. Independent on 4 took 6.8 s with 100 MB and 6.3 s with 200 MB, against 5.6 s. Joint on 8 took 6.0 s
with 100 MB and 17.3 s with 50 MB, against 4.9 s.

In one of five runs of tight-disks, the scan saw one worker 59 kB over its limit of 79 MB. The cause was not found. A task
that outgrows its reservation between two samples could explain it, and the smaller margins above make that likelier.
