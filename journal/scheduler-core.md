# Testing the safety core, and making admission hold

## Problem

The new core claims that no policy can break a promise or keep a job from finishing, and that a job that fits never fails
for space. The fault simulator tests the first claim with a hostile policy, and the second with a depth-first order that the
checker computes itself.

## What the seeds found

| Defect | Found by | Fix |
|---|---|---|
| The children of an interrupted relay waited forever, and counted as activity | Greedy policy | Interrupt the subtree |
| Second copies that kept arriving corrupt failed the job as "does not fit" on empty disks | 2 of 2,000 seeds | The verdict checks that no worker has the space |
| A rerun's durable output was deleted in favour of a cache copy on the same worker | 1 of 10,000 | Replace the cache copy |
| A policy that always deferred work, or evicted and fetched in a cycle, disabled the core's stall search | Default policy, 6 of 3,000 | The search ignores the policy; one eviction and one move per replica between two attempts |
| A policy that changed a source in every turn stopped a download | Hostile policy | Each change waits twice as long |
| A speculative rerun changed outputs in the grace period, or while a loss was unprocessed | A new check, about 1 of 5,000 | Hold its report then too |
| A rerun that was cancelled just before a restart started again before its holder had reported | Hostile policy, 1 of 100,000 | It stays cancelled until the grace period ends |
| A failed search was never repeated during a long exclusion, so a new job waited | A unit test of 0.2.0 | Repeat it every half lease |
| A search that predated a change of workers failed a job on empty disks | Hostile policy, 1 of 100,000 | Such a search gives no verdict |
| Copies that only reruns need made a job fail although it fitted | The admission check | Give them up as the last resort |
| That last resort dropped one object per search, or came after another task had taken the space | Hostile policy, about 1 of 100,000 | Continue after each delete, and force no task before it or during a retry delay |
| A job with hints took the space that a started job without hints turned out to need | Hostile policy, 1 of 100,000 | Leave such a job its half of a disk |

Many of these are about liveness. Checking each command keeps the safety promises, but a policy can also do harm with an
endless sequence of legal commands.

## The serial order

The proof of admission is relative to one order, and the promise names the depth-first one. The planner's own order failed
9 of 150 random pipelines on their minimal disks. Using only the depth-first order is no option: with a quality-control
task per sample listed first, it stores every sample at once.

| Choice | Failures on minimal disks | Cost |
|---|---|---|
| The planner's order | 9 of 150 | |
| The smaller of the two by hints, or by counting objects | 1 of 400 | |
| Without hints, compare the worst case per depth | Not measured | Chose the depth-first order for the full campaign: 16,000 stored objects against at most 3,900 |
| By hints at submit; otherwise choose again when a class shows its size | 0 of 996 | The policy plans the job anew |

The wrong guess was that the graph alone could decide. A grid of samples and regions is smallest by sample if the
alignments are large, and by region if the calls are. 0.2.0 finishes the first (18.6 s) and fails the second; the last
choice finishes both (19.4 and 17.9 s; 20 samples, 48 regions, two disks of 20 MB).

## Jobs that need several disks

`bench/run_simulations.py disks --quick` has 126 cases. Up to five runs per row hit a limit on real time and are not counted.

| Admission | Failures for space |
|---|--:|
| 0.2.0 | 6 |
| The banker's algorithm on mean sizes | 23 |
| With all four additions below, and a margin of a tenth of the pool | 3 |
| ... without the margin | 8 |
| ... without checking attempts that had no estimate at their commit | 10 |
| ... without admitting tasks that release as much as they write | 6 |
| ... without assuming that an unknown class writes as much as it reads | 2 |
| ... with a margin of a fifth | 2 |
| **Chosen:** a fifth, and no assumption about unknown classes | 1 |

On 378 cases with new seeds, 3 fail for space against 30 with 0.2.0, at the same makespan (geometric mean 0.99). One more
does not finish in either. Two of the three are six jobs on four disks of 40 MB. In a similar case, the first sample of a
class was far below its mean, so two jobs each started a cohort.

## A false cliff

The first search for slow jobs found two that took 2.7 times as long as with the greedy policy. Their chunks took up to
13 s of a link, so relays reported no progress and the policy moved their downloads to the origin. With small chunks they
take 101 and 530 s in place of 282 and 1,363 s. The generator now limits a chunk to 50 ms.

## The last long runs

| Commit | Policy | Seeds | Failures |
|---|---|--:|--:|
| ff383af | Default | 100,000 | 22 |
| ff383af | Hostile | 100,000 | 2 |
| 7fa00be | Default | 300,000 | 2 |
| 7fa00be | Hostile | 100,000 | 1 |

The hostile policy does not replace runs with the default one, which had a livelock of its own: it retracted an attempt
in the turn that assigned it. The other causes:

- A replacement worker had its predecessor's address, and waited for a download from itself.
- Two relays passed a corrupt block back and forth until their healthy source was quarantined.
- After a scheduler restart, an estimated reservation counted as the least space that the task needs.
- A job with hints failed in place of another job's oversized task.
- The checker believed the inventory of a refused `Hello`.

These are fixed. Seeds 5043348 and 5069799 of the runs at ff383af made the scheduler spin. With a small work budget, each turn
reopened a worker's postponed downloads and spent the budget on them, so the pass never ended. a3f1f90 continues an interrupted
pass; on the code that spun, that part of it alone makes both seeds pass. They do not spin at 7fa00be, where they were first sought.

In seeds 5074409 and 6193020, a remaining order that fitted exactly failed for space. The guess was that a task had run out
of order. The cause was the outputs that stay pinned after two rollbacks of their producer: admission does not book them,
and the last resort did not release them. Now it does, up to 32 rollbacks. With the scenarios restricted to rollbacks, exact
hints and minimal disks on one or two workers, 10 of 10,000 seeds had failed in this way, and they now pass.

In seed 40035976, the comparison of serial orders counted each input file as one byte, and so kept an order that did not
fit. It now uses their sizes. In seed 26016282 a job needed the whole disk, and took the half that a started job without hints
needed to finish. Only jobs with a hint on every task left that half alone, and one of its tasks wrote nothing and had none. Now every
job does, which costs 1% on the `disks` suite and at most 20%.

With seeds biased to rollbacks on minimal disks, one job in 33,000 failed for space that its uncollected results held. They cannot be
collected during a rollback. Seed 70004218 was such a case, in which a task's own outdated results left no space for its rerun. Those may
now go. Results further down stay, because the rerun may confirm them.

## The checker's exceptions

Two reviews found that exceptions added with the new core were wider than the promises. Narrowing them exposed six defects,
each of which discarded finished work or failed work that fitted. Each has a test that fails without its fix.

| Exception | It accepted | It now requires | Defects |
|---|---|---|---|
| A running rerun is discarded | Any listed copy of each needed output | A holder heard within 0.7 leases | One holder's return cancelled a rerun whose other output was on a second silent worker. A unit test found this; 80,000 seeds did not |
| An early or speculative rerun | Any holder not heard since the object was needed again, or from which a download had ever failed; any task with one deleted output | That the holder had no connection while the object was unneeded, or that one peer's downloads failed for 1.5 leases. Only needed outputs count | |
| The length of a silence | From the start of one turn to the end of another | From the frame's own time to the deciding turn's last event | |
| Admission discards finished outputs | Any number of times, and without any condition on an unhealthy or overrun worker | Once per task and scheduler process, no hint, and over half of a disk held, on every worker | While the only worker drained, the pool was empty and outputs were discarded on a free disk of 6 GiB (18 of 6,000 seeds). A new worker counted only from its `Ready`. An attempt within its hint was discarded if a stall had started it with less |
| A task fails alone for space | Outputs over half of a disk, in a job that does not fit | Also that it has run, and does not fit beside the needed objects | It failed while the job still held copies for reruns (2 of 40,000 seeds) |
| A submit is refused | Input files larger than the smallest disk | Larger than every healthy worker's disk | Files that fitted only the largest worker were refused. Found by reading |
| One worker's fault destroys an irreplaceable object | Any job on tight disks | The job's `disks_full` event, which in turn needs a shortage that the checker computes | |

The last row is narrower on tight disks, and wider on minimal ones than 0d744d8, which excused nothing there. That raised a false
alarm in about 1 of 43,000 seeds: a job that fits only with one copy must finish, so it cannot also keep two.

Allowing discards only on tight disks failed seeds 1190 and 14488, whose disks are nominally sufficient. One discard per task across
restarts would need a journaled size, and would save at most one run of a task per restart.

The other changes to tests that no second reader had judged:

| Commit | Verdict |
|---|---|
| 0d744d8 | Only stricter, and too strict, as above |
| b8d19e4 | Adds a test and weakens nothing |
| 0180c27 | Adds tests and weakens none. Its check of first attempts made the discards during a drain common |
| 9441640 | Stricter, except that the slow-journal test went from five workers to three, and from an exact count of attempts to a maximum. It now runs both sizes, and requires the job to finish |

## Runs with the narrowed checks

| Commit | Policy | Seeds | Failures |
|---|---|--:|--:|
| 0f242e4 | Default | 100,000 | 2 |
| 03bc72e | Default | 200,000 | 0 |
| 0779947 | Default | 978,000 | 4 |
| 0779947 | Hostile | 306,000 | 3 |
| 4c48cf2 | Default | 60,000 | 0 |
| 4c48cf2 | Hostile | 20,000 | 0 |

| Seeds | Cause | Fix |
|---|---|---|
| 12044236 | A new worker's disk counted only from its `Ready` | Count it from its `Hello` |
| 12059684 | Two workers that both lacked the space for a task stole it from each other | A thief must have that space |
| 22011521, 40005026 | Two more such cycles, one with the move to a faster worker. The wrong guess was that a margin which grows with each steal ends them all | A waiting task is stolen at most 32 times. The estimates still disagree, and only these seeds test the bound |
| 9300143, from another run | A rerun that was pending at a restart began before its holder had reported | No rerun starts in the grace period. This replaces the rule for cancelled reruns |
| 27047183, hostile | The collector waited for ever on an interrupted download that had replaced an evicted replica | The core deletes such a download of a result after three leases |
| 30023676, hostile | With a lease of 4 s, a restarted scheduler lost a new worker process that waited 10 s for its predecessor's `Welcome` | The journal records that handshake |
| 27039122, hostile | The checker took the delete of a new download for that of the replica which the worker had reported lost in the same turn | It ignores that delete, as it did for a drain |
| 26016282, 40035976 | A job that fits failed for space | See [above](#the-last-long-runs). The first is **open** |

## Not kept

Never evicting the second copy of an expensive object made three sets of `losses-*` cases 4%, 4% and 9% faster (geometric
means), while single cases took 0.16 to 3.2 times as long. That is too little evidence for another rule.
