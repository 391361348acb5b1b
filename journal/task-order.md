# Groups and task order

## Problem

The full campaign writes 12 TB onto 2.6 TB of disk, so the order decides whether it finishes. The scheduler admits work
by connected group, but the panel and the model connect every task to every other. Both the groups and the order must
follow from the graph's structure, since names and line order are no hints.

## Order

The table shows the most objects stored at a time when one worker runs the order, for one seed with shuffled lines.

| Graph | By depth | Depth-first from the sinks | **Chosen** |
|---|---|---|---|
| independent, 32 cohorts | 5,761 | 182 | 182 |
| joint, 4 batches | 5,761 | 5,317 | 674 |
| full, 2 batches | 18,001 | 15,618 | 3,209 |
| full, 8 batches | 72,001 | 64,742 | 3,332 |
| Stencil, 1,000 wide and 10 deep | 1,400 | 1,579 | 21 |
| Chain with one root per step | 1,002 | 3 | 3 |
| Binary tree, 4,096 leaves | 4,097 | 14 | 56 |
| Random, 10,000 tasks | 3,110 | 3,302 | 1,774 |

Depth-first search reaches every batch through the model, and every cohort through the calls' extra inputs. The chosen
order works on one group at a time:

1. Run a ready task unless it is expanding, which means that it stores over 2.5 times the objects that it releases.
2. Otherwise take the shallowest task that has some of its inputs, and run its missing ancestors, deepest first.
3. Otherwise run the latest ready expanding task, or the root with the longest path.

After one aligner, its cohort's merges are the shallowest such tasks, so the cohort finishes before a call asks for
another. One batch of the generator's full workload peaks at 19.8 GB (20.6 GB shuffled) with objects of 6.34 MB; all of
its aligner outputs are 57 GB. The tree is worse than depth-first because its subtrees are separate groups, which run in
arbitrary order.

Not built: scoring each root by the completed share of its consumers' inputs. Late in a batch the nearly complete calls
would outweigh the merges of the current cohort, and every edge would cost a heap update.

Groups with long critical paths come first, except that the producer of a hot object precedes them all. A short index
task would otherwise wait while the groups that need it fill the disks.

## Hot objects

A fixed consumer count cannot separate the panel of two cohorts (30 consumers) from one alignment per sample that 24
regions read, which must stay local. An object is hot if it has at least 12 consumers and at least `4 * peers^2`, where
the peers are the producers of the same depth with two thirds of that count or more. One panel is hot at 12 consumers,
25 references at 2,500 each, and 100 alignments only at 40,000. The rule errs towards "not hot", because the partitioner
then still places the object well, whereas a hot object may be copied to every worker.

## Barriers

Width does not identify a barrier: with 4 batches the model has 48 inputs, and a merge of the shuffle has 64.
Articulation points were not used, since they miss two models side by side and a scatter with its gather. Two rules apply:

- Components grow one depth at a time. If N tasks of a depth would join components, they are barriers when the
  components other than the largest have `32 * N^2` tasks and a mean size of 16. The model passes with two batches of
  two cohorts. The 300 calls of a batch, the merges of a shuffle and a report over short chains do not.
- A task with `128 * peers^2` producers or consumers is a barrier whatever it joins. Its data crosses workers anyway,
  and small groups balance better than one static partition.

These thresholds are reasoned from the cases in `tests/unit/plan/job_plan_test.cc`; they were not tuned on cluster runs.
A scatter narrower than 128 is no barrier, so its branches form one group and are partitioned together.

## Speed

CPU time of `build_job_plan` on a 32-core machine with a load average of 44 to 60:

| Graph | In order | Shuffled lines |
|---|---|---|
| The generator's full workload, three runs | 0.13 to 0.20 s | 0.29 to 0.45 s |
| The same shape in `plan_benchmark`, one run | 0.20 s | 0.49 s |
| Ten times that, one run | 2.4 s | 9.9 s |
| 200,000 independent tasks; a gather of 100,000 | | 0.03 s; 0.02 s |
| A chain of 200,000 | | 0.29 s |

Ten times the shuffled job costs 20 times the CPU for the same work per edge, presumably in cache misses. Renumbering
the tasks for locality first was not tried.
