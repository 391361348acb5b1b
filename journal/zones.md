# Zones

## Problem

The test machines form zones, and real fleets have racks and sites. A reference executor that kept each batch within a
zone saved 18 to 24% on fleet. With two sites of four machines and 1 Gbit/s between them, 0.3.0 took 132 s for fleet
instead of 42 s. A job's first claims decide its layout, so the zones must be known before its first transfer.

## What separates zones

Plain TCP between all pairs of shared virtual machines, one pair per machine at a time. Ranges omit a few outliers.

| Signal | 16 x 1 core (7 and 9): within | between | 8 x 8 cores (5 and 3): within | between |
|---|--:|--:|--:|--:|
| Least of 10 round trips, ms | 0.5 to 1.1 | 1.0 to 1.7 | 1.2 to 2.0 | 1.8 to 2.9 |
| 1 MB on a warm connection, MB/s | 90 to 220 | 45 to 70 | 80 to 205 | 32 to 63 |
| 0.7 s of one stream, MB/s | 90 to 195 | 53 to 75 | 115 to 250 | 34 to 78 |
| The receiver's CPU s per GB | about 5 | about 6.5 | about 6 | about 10 |
| The data port's probe, MB/s | 100 to 290 | 50 to 80 | 100 to 290 | 45 to 80 |
| All pairs at once, MB/s | | | 28 to 82 | 18 to 60 |
| Likewise, within and between two sites with 1 Gbit/s | | | 32 to 190 | 6 to 12 |

- Round trips overlap, and a rate limit does not change them. One megabyte separates the zones.
- These zones limit a pair, and nearly vanish when all pairs send: each machine's 280 MB/s is the limit then.
- The link between two sites is the opposite. One short transfer passes it at 35 to 140 MB/s, and it shows only when
  many pairs send for 0.3 s. The sites also cut across the zones, so neither test alone finds the split that matters.

## Design

A survey therefore has eight serial rounds of 2 MB and one concurrent round of 0.4 s, with at most eight peers per worker
whatever the cluster's size. Each rate is divided by the best rate of its slower end, so that a slow machine does not look
distant. Two-means clustering splits the ratios into fast and slow, and the Louvain method clusters that signed graph.
The median ratio between the two kinds of pair is the factor, if it exceeds 1.5 and three median deviations.

On 16 one-core machines a survey took 1.1 to 1.5 s, and once 2.0 s. Of 12 serial results, 9 had the zones exactly, one
misplaced a slow machine, one split a zone and one found none.

## Result

Real makespans in seconds, all verified. "Without" is the same program with one stated zone, and the runs of a block
alternate on the same jobs. The exponent applied to the choice of a source too. The planner changed between the blocks.

| Workload | Exponent on a path's factor | Makespans | Mean | Busy s | Busiest worker over the mean |
|---|---|---|--:|--:|--:|
| joint, zones of 7 and 9 | Without | 25.8, 21.4, 23.3, 22.8, 26.3 | 23.9 | 20.7 | 1.09 |
| | 1 | 26.8, 28.2, 28.8, 23.3, 25.5 | 26.5 | 20.1 | 1.26 |
| joint, later | Without | 26.0, 22.0, 23.5, 22.5, 25.6 | 23.9 | 20.8 | 1.09 |
| | 0.25 | 24.3, 21.0, 22.4, 23.0, 22.0 | 22.5 | 19.4 | 1.11 |
| | 0.55 | 24.3, 21.3, 25.5, 23.0, 22.6 | 23.3 | 19.5 | 1.15 |
| fleet, zones of 6 and 2 | Without | 52.5, 51.9, 47.0, 64.8 | 54.1 | | |
| | 1 | 44.2, 41.4, 64.6, 52.0 | 50.6 | | |
| The same jobs next, on two sites with 1 Gbit/s, learned | | 39.7, 43.3, 46.2, 45.9 | 43.8 | | |
| fleet, later | Without | 68.0, 51.8 | 59.9 | | |
| | 0.5 | 76.5, 40.8 | 58.7 | | |

The link between sites no longer costs time. Without it, fleet's gain is within the noise: a zone of two holds no batch,
and the busiest worker had 1.3 to 2.3 times the mean CPU time, with zones or without. Simulated, with the whole factor
(means of six seeds, and of two for the last row):

| Workload | Without zones, s | With, s | GB between zones |
|---|--:|--:|---|
| joint | 24.2 | 22.7 | 8.1 to 1.3 |
| shuffle, which is one group | 26.2 | 27.0 | 11.4 to 10.5 |
| fleet, zones of 5 and 3 | 51.2 | 43.0 | 18.7 to 3.6 |
| fleet, two sites with 1 Gbit/s | 76.5 | 39.1 | 10.9 to 1.1 |
| Half of full for 16 | 192 | 168 | 66 to 25 |

The real runs with the cap thus took 0.87 of the time without it, although the two series did not alternate. With the planner of 0.4.0,
the simulator gives 1.01 for two learned sites of four machines: 35.8 s against 35.4 s, on 24 seeds from 1001.

In the simulator a survey of 400 workers takes 16 ms of the event loop. For 4,000 it takes 0.26 s, of which one turn has
44 ms, and 0.06 s in the background.

## Wrong guesses

- **Timing only the second half of a probe**, to skip slow start and bursts, gave outliers from 0 to 1,237 MB/s after
  stalls, and 3 exact results in 11. A timer from the first chunk is better.
- **Taking the larger factor of the two rounds.** The concurrent round showed false zones in 7 of 12 surveys on one-core
  machines, with factors of up to 2.4. It now needs 3.5.
- **A lower threshold for merging** changed the exact results among 23 recorded surveys from 11 to between 11 and 13.
- **Skipping another zone's group by its last rank** skipped all groups, because a group continues behind a global barrier.
  Claims then ignored zones while the planner charged for them, and joint was slower than without zones on real machines:
  25.2, 27.5, 33.3, 25.7, 24.2 s against 25.9, 21.9, 24.4, 22.9, 25.4 s. That survey had also split a zone.
- **Charging every copy by the zone of one source** made a reference look distant in a zone that already had it. Objects
  now list the zones of their holders.
- **Sizing a group's parts to fill its zone** (5 and 3 parts instead of 4 and 4) gained nothing in the simulator, but was
  tried only before the claims were correct.
- **Charging the planner the whole factor of a path.** The simulator preferred it: with exponents of 0.3, 0.6 and 1, fleet
  took 47, 44 and 40 s on two equal zones. On real one-core machines a crossing byte takes 2.4 times as long but only
  1.3 times the CPU, and the planner kept too much work on the busiest worker. See joint below. The square root is a
  compromise between the two, and the choice of a source keeps the whole factor.

Learning from the job's own transfers was not built. They come after the first claims, and stop crossing once zones work.
So a limit that appears later is noticed only by the next survey of an idle cluster.

## The rules and constants of 0.6.0

[Zones](../docs/workers.md#zones) are stated, or learned in a survey (`policy/zone_survey.cc`). It probes each worker with up to
eight peers, first one pair at a time, which shows the limit of a path, and then all at once, which shows a shared link.
`model/zone_clustering.cc` clusters both sets of rates, and takes the ratio between the rates within and between
zones. The larger ratio, or 3 for stated zones, multiplies the time of a crossing in the choice of a source, and its cost in
the planner. For the limit of a path, the planner takes the square root.
A group belongs to the zone of its first claim, if that has about a worker for each part. Workers of other zones claim
its parts only when they find nothing else. Learned zones are named `learned-1`, `learned-2` and so on.

- A job that is submitted during a survey waits for it, for at most 2 s. Workers that join a running job are probed if that job
  needs another 100 s. A probe counts only if neither of its workers had a transfer meanwhile. A worker without such a probe is in none of the learned zones.
- The survey is repeated when the cluster has been idle for 10 s after a job, and the last one is 10 minutes old.
- There is none with fewer than four workers, if all are on one machine, or, until the scheduler restarts, once any worker has `--zone`.
- Rates that differ by less than a factor of 1.5, or by no more than their noise, give no zones.
