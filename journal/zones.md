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
- The link between two sites is the opposite. One short transfer passes it at 60 to 140 MB/s, and it shows only when
  many pairs send for 0.3 s. The sites also cut across the zones, so neither test alone finds the split that matters.

## Design

A survey therefore has eight serial rounds of 2 MB and one concurrent round of 0.4 s, with at most eight peers per worker
whatever the cluster's size. Each rate is divided by the best rate of its slower end, so that a slow machine does not look
distant. Two-means clustering splits the ratios into fast and slow, and the Louvain method clusters that signed graph.
The median ratio between the two kinds of pair is the factor, if it exceeds 1.5 and three median deviations.

On 16 one-core machines a survey took 1.1 to 1.5 s, and once 2.0 s. Of 12 serial results, 9 had the zones exactly, one
misplaced the weakest machine, one split a zone and one found none.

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
- **Other exponents on the factor** in the planner. With 0.3, 0.6 and 1, simulated fleet took 47, 44 and 40 s on two equal
  zones, and 46, 45 and 39 s with the link between sites. The measured factor stays.

Learning from the job's own transfers was not built. They come after the first claims, and stop crossing once zones work.
So a limit that appears later is noticed only by the next survey of an idle cluster.
