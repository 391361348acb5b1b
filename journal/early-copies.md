# Early copies

## Problem

No byte of an output left its worker before the output was synced and journaled. Fleet (8 machines with 8 cores, 100 GB) had
taken 17 to 27% less time with `--no-sync`, and we took that for the cost of this wait. An aligner writes about 1.2 GB, eight
end together, and the disk takes 1.1 to 1.5 GB/s, so a sync takes seconds.

## Options

| Option | Assessment |
|---|---|
| Workers fetch on a hint, outside the core's directory | Not built. The core would neither reserve the space nor count the streams |
| A provisional report while the attempt stays assigned | Not built. The producer's replica would be listed and also covered by the attempt's reservation, so the digest, the booking and every delete would need an exception |
| Commit at once into `saving`, with the replicas in `syncing` | **Chosen.** Both states existed, for `rerun = "never"` and for promotions, as did the discard of unsaved outputs. The journal's format is unchanged |

The chosen design also frees the slot and the reservation, and tells the policy the sizes, before the sync. If the producer is
lost and complete copies exist, they are synced instead and nothing reruns.

- **Only first attempts.** A rerun's commit rolls consumers back, which cannot be undone. A failed sync is reported as a lost
  replica, which blames no disk; the second attempt syncs first and does.
- **A restart discards.** An output has its final name before its sync, and a restarted worker lists it as durable. Without
  the discard, the simulator saved a file that a power loss had damaged, at seed 1787.
- **A delay, not a size.** The first version reported all outputs of 16 MiB early. With a 5 ms sync a slot was then free just
  before the task's consumers were ready, and a worker that was 10 times slower claimed new work instead: 12.8 to 14.6 s
  against 12.6 s in the simulator. Waiting 50 ms first leaves fast disks as they were, and needs no guess of their speed.

## Measurements

All with 0.3.0's placement. In the simulator, with the eight-core preset, fleet fell from 73.6 to 61.5 s as the mean of 8 seeds,
and took 60.0 s with free syncs. Joint took 26.6 and 26.9 s.

On real machines the gain is far smaller. Seconds, alternating on each seed:

| Seed | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | Median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 65.6 | 49.9 | 43.3 | 42.2 | 41.6 | 44.1 | 40.7 | 48.4 | 43.7 |
| Early copies | 47.7 | 56.2 | 40.5 | 41.3 | 44.2 | 45.1 | 38.0 | 43.2 | 43.7 |
| `--no-sync` | 45.9 | 39.5 | 39.9 | 35.7 | 44.6 | 34.3 | 36.1 | 46.4 | 39.7 |

The first run was the machines' first job, and seeds 11 to 13 used the size threshold, and 0.3.0 for `--no-sync`. The last merge
ended after 17.7 to 22.9 s instead of 20.3 to 34.7 s (seeds 12 to 16), but the job then waits for its links. Joint on one-core machines did
not change: 30.5, 28.0 and 28.0 s against 29.5, 27.9 and 27.5 s.

## Where the rest is

| Guess | Finding |
|---|---|
| `--no-sync` saves the disk writes | **Wrong.** The kernel writes 11.7 to 12.6 GB per worker in the background anyway, against 13.8 GB |
| Disk writes slow a virtual machine's network | **Wrong.** Plain TCP carried 214 MB/s beside 1.1 GB/s of writes and deletes, and 211 and 194 MB/s without |
| Outputs queue behind other syncs | Little. 1.2 GB took 1.3 s on average and 150 MB 0.16 s, which is the disk's rate. The longest took 4.3 s |
| `--no-sync` also turns off the limit of the page cache | **About half of the difference**, see below |

With [swarms](swarms.md), and with a page cache of 128 MiB while the disk was under 50% busy, which read 6 GB per worker back from the disk:

| Seed | 51 | 52 | 53 | 54 | 55 | 56 | Median | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Synced | 46.1 | 43.1 | 41.2 | 54.5 | 47.2 | 40.4 | 44.6 | 45.4 |
| Synced, no limit on the page cache | 49.0 | 35.5 | 39.9 | 53.7 | 40.9 | 35.2 | 40.4 | 42.4 |
| `--no-sync` | 39.8 | 37.6 | 35.1 | 45.1 | 40.1 | 34.9 | 38.7 | 38.8 |

The last two rows differ only in the sync. The limit has since become 1 GiB on these machines ([page-cache.md](page-cache.md)), which
this comparison did not cover. Starting the writeback before the hashing was not built: by our estimate it would save about 1 s over
the job's seven stages, and it gained nothing in [output-syncing.md](output-syncing.md).

## A limit on early reports

An early report frees the slot at the scheduler, so nothing stopped a worker whose disk had fallen behind from claiming more. With 16
workers on one disk, some ran far ahead, and plans then moved their outputs away. `full --link-rate 100` with seeds 411 to 413, on a
32-core machine with a contended host; `f8b80f2` has the variants:

| Variant | Seconds | Bytes moved per byte | Fullest disk, MiB |
|---|---|---|---|
| 0.3.0 | 17.5, 19.7, 18.4 | 0.25 to 0.30 | 288 to 323 |
| No limit | 22.9, 23.5, 21.5 | 0.39 to 0.54 | 694 to 766 |
| No early reports | 18.7, 19.6, 15.6 | 0.29 to 0.36 | 312 to 334 |
| The 50 ms begin when the output's batch begins to sync | 17.5, 22.3, 16.5 | 0.24 to 0.35 | 306 to 340 |
| The same, with batches of 8 MiB | 17.5, 20.8, 17.3 | 0.23 to 0.33 | 304 to 336 |

On fleet eight aligners end together, and the last two variants would make seven wait for the first one's sync. So the chosen rule is
**at most two unsynced reports per CPU**. On five seeds from 441 it moved 0.21 to 0.35 with peaks of 264 to 326 MiB, against 0.24 to
0.29 and 286 to 300 MiB for 0.3.0. In the simulator's suites `standard` and `zones` every makespan stayed at 1.00 of the one without it.
It has not run on a cluster. No variant changed independent, joint or large-objects beyond the noise on that machine.

## Tests

In 20,000 seeds each of the default and the hostile policy, about 77,000 tasks were saved after a copy had left early, 94 lost an output
first, and 20 were discarded for a restart. None was superseded at that point, so that case has a test of its own.

## Measured again for release 0.6.0

The question was whether early copies still gain anything, or can be deleted. The simulator's option `--early-report-delay-us 0` turns them off:

```sh
bench/run_simulations.py standard zones random --count 100 --max-tasks 3000 --seeds 3 --compare 'off=--early-report-delay-us 0'
```

| Case | Makespan with them over that without |
|---|--:|
| `fleet`, `fleet-zones`, `fleet-two-sites` | 0.87, 0.89, 0.93 |
| `independent`, `shuffle`, `joint` | 0.92, 0.97, 1.01 |
| The 12 other standard cases, and 100 random pipelines, whose syncs take 5 ms | 0.99 to 1.00 |

So they stay. The gain is not confirmed on real machines: the only comparison there is the one above, with equal medians and a spread of 38 to 66 s.
