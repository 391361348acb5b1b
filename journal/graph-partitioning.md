# Partitioning a group of tasks

## Problem

The network is 10 to 30 times slower than the disks, so the bytes that cross workers decide the makespan. A group of
tasks that does not fit one disk, or that must keep several workers busy, is split into parts. An object is copied once
per further part that reads it, which is the connectivity-minus-one objective of a hypergraph with one net per object.
Each stage (depth) must be balanced by itself: balancing only the total lets one part take all aligners and another
all calls.

Figures are **objects copied per object written**, without hot objects, at equal object sizes. They are properties of
the partition, not of a cluster run. They come from `build/plan_benchmark` or from throwaway variants of it, with the
job's lines shuffled, as means of 20 seeds (3 for stencil and random, 1 for the giant groups). Times are CPU times on a
32-core machine with a load average of 18 to 60; the same program varied by up to 1.7 times between runs.

| Scenario | Group | Parts |
|---|---|---|
| joint-4, joint-16 | One batch of the joint workload, 336 tasks | 4, 16 |
| batch-8, batch-9 | One batch of the full workload, 999 tasks | 8, 9 |
| shuffle | 64 aligners by 48 regions | 16 |
| random | Random graph, 8,900 tasks | 16 |

## Options

| Option | joint-4 | joint-16 | batch-8 | batch-9 | shuffle |
|---|---|---|---|---|---|
| Random parts | 1.036 | 1.477 | 1.353 | 1.387 | 1.543 |
| Fixed layout: equal ranges of each stage, by cohort | 0.429 | 1.026 | 0.666 | 0.695 | 1.054 |
| Fixed layout: the same, but calls by adjacent regions | 0.362 | 1.088 | 0.633 | 0.679 | 1.054 |
| **Recursive bisection (chosen)** | 0.352 | 0.961 | 0.514 | 0.594 | 1.042 |
| That result, then 3 million annealing swaps within stages | 0.337 | 0.931 | 0.505 | 0.571 | 1.029 |

Annealing shows 1 to 4% of headroom, for far more CPU than the 20 ms that a batch may take. It was not kept.

The chosen method bisects recursively and splits cut nets between the halves. Each bisection takes the cheaper of two
candidates, both refined by Fiduccia-Mattheyses (FM) passes with one balance constraint per stage:

- **Flat**: split each stage in task order, which already keeps related tasks adjacent.
- **Multilevel**: cluster by shared bytes, bisect the coarsest level twice, and refine on the way back.

Each row changes one value of the first version (imbalance 10%, search of 30 moves plus 2% of the vertices, 2 trials,
selection penalty share 0.25, 60 coarsest vertices, clusters up to 10% of a stage).

| Change | joint-4 | batch-8 | batch-8 ms | batch-8 busiest link / mean | shuffle | random |
|---|---|---|---|---|---|---|
| None | 0.348 | 0.512 | 22.7 | 1.16 | 1.043 | 0.313 |
| Flat only | 0.355 | 0.523 | 7.5 | 1.19 | 1.042 | 0.376 |
| Multilevel only | 0.352 | 0.514 | 23.1 | 1.17 | 1.053 | 0.313 |
| 1 trial | 0.348 | 0.512 | 18.6 | 1.15 | 1.042 | 0.312 |
| 4 trials | 0.349 | 0.513 | 30.4 | 1.16 | 1.043 | 0.311 |
| Search of 10 moves | 0.350 | 0.513 | 18.1 | 1.16 | 1.042 | 0.313 |
| Search of 100 moves | 0.348 | 0.513 | 36.6 | 1.16 | 1.043 | 0.310 |
| Imbalance 3% | 0.348 | 0.515 | 23.3 | 1.08 | 1.043 | 0.315 |
| Imbalance 25% | 0.348 | 0.500 | 22.1 | 1.26 | 1.039 | 0.306 |
| Selection penalty share 1 | 0.353 | 0.515 | 27.7 | 1.16 | 1.043 | 0.320 |
| Selection penalty share 0.1 | 0.347 | 0.513 | 24.9 | 1.17 | 1.043 | 0.312 |
| Exact balance on coarse levels | 0.349 | 0.514 | 24.0 | 1.17 | 1.043 | 0.318 |
| 150 coarsest vertices | 0.348 | 0.513 | 20.3 | 1.17 | 1.043 | 0.311 |
| Clusters up to 25% | 0.348 | 0.513 | 24.7 | 1.16 | 1.042 | 0.311 |

- A wrong guess: a loose balance seemed necessary to keep 25 cohorts whole on 8 parts. At 3% the copies grow by 0.6%,
  while the busiest link drops from 1.16 to 1.08 times the mean and the largest peak from 4.75 to 4.31 GB.
- The cheap settings do not combine freely. One trial with a search of 12 moves plus 1% (and the other final values)
  gave 0.356 on joint-4 and failed an 8 by 8 cross product. The search is now 25 moves plus 1%, with 2 trials.
- Skipping the multilevel candidate when the flat one cuts under 1% of the bytes took a group of 197,400 tasks on
  400 parts from 8.5 to 6.2 s, at 0.216 either way.
- The shuffle gets exactly 4 aligners, 3 merges and 3 calls per part. Its busiest link carries 1.05 times the mean, or
  1.20 with the 48 inputs of the one report.

## METIS

`c094e47` (branch `experiment/metis`) runs Debian's METIS 5.1.0 on the benchmark's scenarios, with one balance constraint per stage. METIS
cuts ordinary graphs, so each object became a clique of its tasks, or a star above 16. The imbalance is the sum over the stages of the
largest part, relative to the least possible sum. Times include building the graph, which was not optimized.

| Scenario | Copies: ours | METIS, recursive | METIS, k-way | Imbalance, in that order | ms, in that order |
|---|--:|--:|--:|---|---|
| joint-4 | 0.350 | 0.347 | 0.394 | 1.00, 1.01, 1.01 | 2.3, 14, 32 |
| joint-16 | 0.958 | 0.974 | 0.977 | 1.00, 1.13, 1.05 | 4.4, 28, 101 |
| batch-8 | 0.514 | 0.526 | 0.558 | 1.01, 1.06, 1.06 | 14, 62, 152 |
| shuffle-16 | 1.043 | 1.043 | 1.043 | 1.00, 1.00, 1.00 | 4.0, 19, 65 |
| stencil-16 | 0.072 | 0.151 | 0.153 | 1.00, 1.07, 1.04 | 13, 236, 709 |
| random-16 | 0.313 | 0.580 | 0.390 | 1.18, 1.22, 1.12 | 67, 694, 2,207 |
| giant-400 | 0.215 | 0.224 | 0.214 | 2.46, 2.69, 2.55 | 4,489, 11,836, 14,254 |

It would replace about 650 lines, and its recursive method copies about as much on campaigns. But it balances them worse, copies twice as
much on a stencil, and takes 2.6 to 55 times as long, so ours stays. Its options were not tuned. The available conda-forge packages
included neither KaHyPar nor Mt-KaHyPar, and Zoltan, which is part of Trilinos, was not tried.

## Choosing the number of parts

A part's peak comes from a simulation in which each part runs its lowest ready rank. One batch of the full workload
with objects of 6.3 MB, at 10% imbalance:

| Parts | 6 | 7 | 8 | 9 | 10 | 12 |
|---|---|---|---|---|---|---|
| Copies | 0.461 | 0.525 | 0.512 | 0.587 | 0.617 | 0.579 |
| Largest peak, GB | 5.41 | 5.24 | 4.75 | 4.94 | 4.45 | 3.58 |

Neither row is monotonic, and counts that suit the 12 regions do better. The search does not exploit that.

A real partition per candidate is too slow, so the search simulates plain splits of the task order and then verifies
one real partition. Those splits overestimate the peak, so they are compared with a multiple of the budget (5 GB):

| Multiple | 1.0 | **1.1** | 1.2 | 1.3 |
|---|---|---|---|---|
| Mean parts | 9.4 | 7.9 | 7.6 | 7.6 |
| Copies | 0.602 | 0.516 | 0.504 | 0.504 |
| ms | 18.6 | 20.0 | 36.8 | 40.6 |

On the generator's own full workload, 184 batches get 8 parts and 16 get 7, at 26 ms each (load average 44).

## Giant groups

If 200 batches form one group, 400 parts copy only 0.215, but they run all batches at once and peak at 13.3 GB. Such a
group is cut into windows of the task order. Each window is partitioned over all parts, and its parts are matched to
the earlier ones by the bytes that they read from them.

| Window count for 5 GB on 400 parts | Copies | Peak, GB | Seconds |
|---|---|---|---|
| Real partitions, doubling from peak / budget | 0.589 | 5.00 | 30 |
| Predicted with the multiple 1.1, then real partitions | 0.718 | 3.7 | 23 to 26 |
| **Predicted with the multiple 1.0** | 0.754 | 3.9 | 9 to 10 |

The first option also gave up on a small test case, because the peak does not fall until a window is smaller than one
batch per part. The chosen option uses more windows than needed, which costs 28% more copies here; the workers are idle
while it runs, so time was preferred. The first version also scanned the whole group once per window, which is
quadratic with few workers.

Without a budget, groups of about 200,000 tasks on 400 parts take 0.8 s (stencil), 1.1 s (cross product), 3.4 s (random)
and 4.7 s (connected campaign, 8.0 s on 4,000 parts).

## Limits

- Link load is no constraint; it follows from the stage balance. The busiest link carries 1.7 times the mean on the
  giant random graph, and 6.4 times on a cross product of 100 by 2,000 objects, where a few objects have most readers.
- A group deeper than 32 stages is balanced by ranges of depths, so a part can be idle within a range.
- All outputs of a class have one estimated size.
