# One planner with a timeline

## Problem

0.3.0 cut every stage into equal parts, and stealing, balancing, locality and the relief of slow workers corrected that with
fixed prices. None of them knew when the job would end. On compute, most workers idled while two worked off their queues;
full moved 0.58 bytes per byte because every worker of a batch ran calls. `633c2c6` is the last commit with that policy.

Figures are makespans over 0.3.0's in the simulator, unless machines are named. On the presets with zones the reference
is 0.3.0's policy with early copies.

## Designs considered

| Design | Why not |
|---|---|
| Annealing total loads | The reference executor showed that it leaves workers idle while a few pull |
| List scheduling alone | It cannot see that 15 aligners share 12 merges |
| Loads in buckets by head and tail | It misjudges nine tasks on eight slots, which most random pipelines have |
| **Each worker's own list schedule, with the other workers' times frozen (chosen)** | A move costs two short simulations, and sees widths, waits and downloads |

Only the last was built. The cost is each task's weight times the fifth power of its finish plus its tail, with the same
price on each worker's CPU and link totals. Parts are still claimed and partitioned as before. Without the partitioner, joint
moved 0.375 instead of 0.366 and fleet took about 5% longer, so it stays. [METIS](graph-partitioning.md#metis) was
tried later.

## What each change gained

| Change, by itself | Effect |
|---|---|
| The first version | joint 1.01, compute 0.95 at 0.71 moved, fleet **1.81**, random pipelines 1.00 with one at 3.08, and 18 times 0.3.0's CPU time |
| The disk's time per output byte, and a penalty for a full disk | fleet 1.81 to 1.15. Without a disk, gathering all cohorts on two workers looked free |
| No predicted times for producers without a home, and a horizon from the mean load | half of full from 280 s on one seed to 0.93. A stale prediction had set the horizon, and everything was gathered up to it |
| Link samples count only while the CPUs are idle | joint 0.99 to 0.95. On one core, the "link rate" of 34 MB/s was the CPU's limit, so the planner balanced links and ignored tasks |
| Prefetching only when the worker has no other work or its link is the limit | joint 0.97 to 0.92, compute 0.92 to 0.88. On 16 machines, six seeds: mean 27.1 s against 28.1 s, and 30.0 s for 0.3.0 |
| Seeds from the costliest waits, beside random ones | random pipelines 0.99 to 0.98 |
| Tasks behind an unclaimed barrier are left out | 0.98 to 0.965. They had looked ready, so idle workers looked busy |
| Saved bytes earn 0.05, added ones cost 0.7 | fleet 1.005 to 0.90 on eight seeds, and 0.97 on eight others |
| A margin of 3 instead of 0.6 for classes without a sample | independent 1.20 to 1.01; fleet on the old preset 1.04 to 0.89, and 0.97 to 0.99 on the new one |
| A task follows its data until a plan has seen all its inputs | large-objects 1.54 to 1.16 |
| No load bound on a growing batch | fleet 1.00 to 0.95. The bound had stopped every cohort halfway, which a unit test found |

## The final policy in the simulator

Makespans against 0.3.0's policy, on seeds from 301.

| Suite | Ratio | Worst cases |
|---|--:|---|
| Random pipelines | 0.990 (goal 0.9) | 10 of 60 are over 5% slower, one by 1.56 times |
| Traces | 0.975 (goal 0.9) | 5 are over 5% slower, one by 1.14 times |
| Lost workers | 0.92 | |
| Slow workers | 0.90 | |
| Small disks | 0.994 | One takes 1.47 times as long, and the 12 cases with losses 1.42 times |

Planning in the background takes 5 to 6 times the CPU time of 0.3.0's scheduler.

## Real machines

The two versions alternated on the same machines, and every run was verified. Times are in seconds.

| Workload | Workers x cores | Build | Planner | 0.3.0 | Ratio of medians | Goal |
|---|---|---|---|---|--:|---|
| joint | 16 x 1 | d1a2824 | 23.5, 22.4, 21.6 | 26.7, 25.9, 25.2 | 0.86 | 0.70, missed |
| compute | 16 x 1 | d1a2824 | 51.9, 52.3, 51.9 | no run on the same 16 | | 1.15 times the task time, met with 1.09 to 1.12 |
| fleet | 8 x 8 | d1a2824 | 58.1, 41.8, 50.0, 45.0, 33.1 | 46.0, 43.9, 45.2, 47.0, 42.1 | 1.00 | 0.70, missed |
| half of full | 16 x 1 | 0f5cc3a | 153.5, 152.2, 142.8 | 177.2, 193.7, 169.4 | 0.86 | 0.75, missed |
| independent | 15 x 1 | 31d8267 | 10.7, 10.0, 11.4 | 9.9, 11.0, 10.5 | 1.02 | |
| shuffle | 15 x 1 | 31d8267 | 27.5, 27.5, 26.4 | 28.4, 28.5, 31.3 | 0.96 | |

- On joint the average worker is busy for 18.4 to 19.6 s, against 20.7 to 22.8 s, and the busiest one for 1.10 to 1.15 times
  that in both versions. The gain is CPU time, not balance, and 0.70 needs less CPU time per task and per byte.
- On compute, 7 to 10% of the tasks follow a long wait, against a goal of 5%.
- The first fleet run includes about 7 s in which the workers started.
- **Count the workers of each version before comparing.** In one series a worker ran no tasks, for an unknown reason. There,
  0.3.0 took 30 to 40 s on joint and 72 to 82 s on compute, and joint's ratio was 0.68. A new 0.3.0 cluster on the same machines
  gave the first row above. The independent and shuffle rows are from that series, and may favor the planner.

## The constants

Three rounds of 7,700 to 12,300 runs drew about 27 constants at random and fitted their effects. Over ranges of 10 to 30 times,
none moved the mean of all suites by more than 3%, except the pace of the plans while it was tied to a guessed horizon (traces
by 14%). fleet is the exception: the byte price, the power and the margin for unknown classes each move it by 12 to 15%. The gains came
from the structural faults above, which Gantt charts of the worst cases showed.

## Tried without gain

- A margin that grows with each move of a task. It froze tasks that had moved for free.
- Charging a worker for downloads that have stalled. When the source is the cause, tasks moved from one idle worker to the next, and
  each move added a download to the full link: over 60 s instead of 25 s in `test_busy_holder_is_not_lost`.
- Requiring free space for a move while admission defers tasks. It saved a fifth of the bytes on full disks with losses, and no time.
- Discarding plans that gain under 1 or 2%: all suites within 3%, and two tests failed.
- Refunding the price of bytes that an earlier plan had added: within 1%.
- Eight times the search effort: joint within 1%. Its limit is what is known early, not the search.
- Exempting critical tasks from the delay of prefetches, and delaying by idle CPU time: within the noise.

## Cohorts that left their workers

On fleet, the first plans moved whole cohorts onto disks that they overfilled, and left up to three workers idle. One cause:
the first download of a worker crossed zones, and its link was then estimated at a sixth of the others'.

Simulator with zones, 24 seeds from 401. Each row includes the kept ones above it.

| Change | fleet | Kept |
|---|--:|---|
| A margin that grows with the price, a delay for a full disk, and a horizon of 0.8 of the end | 0.937 (0.951 to 0.939 on seeds from 301) | The margin. The delay added nothing after the next row. The horizon made a straggler's queue look cheap, which a test found |
| Scale a sample between zones by the known factor | 0.838 | Yes; joint 0.863 to 0.877 |
| A full disk weighs 3, 6 or 12 | 0.843, 0.836, 0.825; worst 1.30, 1.12, 1.03 | 6, because 12 slows half of full by 2% |
| Price a crossing by the whole factor, not its root | 0.904 | No |
| Give a worker all of the blame for its low traffic | 0.833 | No |

Requiring two outliers before a worker counts as changed removed estimates of 19 times slower, and gained nothing on the traces.

**Expected reruns (13a4111, removed).** Each worker paid the loss rate times the rerun time of the distinct producers of its
inputs. With 2 of 16 lost, joint went from 0.877 to 0.884 and its reruns from 9.6 to 9.5%; ten times the price gave 0.959.
Half of full with losses went from 0.877 to 0.935. On machines it ran once, without losses: 107.6 s against 110.5 s.

At 6d1d6d2, on seeds from 501: fleet 0.84, joint 0.87, random pipelines 1.00 (11 of 60 over 5% slower, one by 1.51 times),
traces 0.99 (10 of 60, 1.27). docs/performance.md has its real times. They moved 0.35 to 0.38 on joint, 0.31 to 0.42 on fleet
and 0.54 to 0.57 on half of full. One joint with 2 of 16 workers killed took 19.4 s, against 17.3 s on 14.

## Nearly full disks

With constant losses, small disks took up to 11.9 times as long as with 0.3.0's policy. Even without losses, 8 workers of 4 CPUs took
1.35 times as long. A table of each worker's disk and queues over time showed three causes:

1. Admission leaves space for the earlier tasks to run one at a time. Outputs of later cohorts took the rest, so one task ran on 32 CPUs.
   0.3.0 had the same fault.
2. An idle, full worker evicted second copies to start its task. The next loss then reopened every finished batch, which ran serially.
3. Plans passed waiting tasks between full workers (24,000 moves for 1,442 tasks), and each move caused more of those evictions.

Makespans over 0.3.0's, on 8 workers with 8 or 15 losses per worker and hour. Each row includes the kept ones above it.

| Change | Cases | Before | After | Kept |
|---|--:|--:|--:|---|
| Leave space for one wave of earlier ready tasks | 12 | 1.51 | 0.89 | Yes. Without losses, 1.05 to 0.95. Two or four waves gained nothing |
| The same, only at claims and with tasks that are not ready | 12 | 1.51 | 1.07 | No |
| Limit a worker's slots by its free space in the timeline | 24 | 1.02 | 1.00 | No |
| Never evict a needed second copy | 24 | 1.02 | 0.94 | Yes. Letting the leading task evict one gave 1.04 |
| A full disk weighs 24 instead of 6 | 48 | 0.85 | 0.83 | No |
| A move that does not fit costs the task's weight | 48 | 0.85 | 0.83 | Yes. Bytes moved per byte fell from 2.03 to 1.75 |

On new seeds from 1201, with a limit of 1,200 simulated seconds that a failed run counts as:

| Cases of `disks` | Count | 0a5ae17 | a8de745 | Worst | Failed runs: 0.3.0, before, after |
|---|--:|--:|--:|---|---|
| Losses | 108 | 1.19 | 0.96 | 11.9 to 2.7 | 3, 7, 1 |
| The same without losses | 24 | 1.09 | 0.99 | 1.56 to 1.26 | None |
| Several jobs | 40 | 0.99 | 0.94 | 1.27 to 1.42 | None |

A single run with losses is chaotic: 5 of the 108 now take over 1.5 times as long, and 10 under two thirds. Two versions of the planner
with equal means differed by up to 1.76 times. On the presets with zones and 10 seeds from 1001, the makespans over 0a5ae17's are:

| | joint | compute | fleet | half of full |
|---|--:|--:|--:|--:|
| No losses | 0.995 | 1.000 | 0.999 | 0.984 |
| An eighth of the workers lost | 0.998 | 1.001 | 0.990 | 0.978 |

Full on 100 workers with 16 losses took 389 and 372 s, against 391 and 371 s. No run on 400 workers was completed.

**Disks below 32 MiB** are a separate cause, in the core: a task of unknown size reserves the whole disk (d16c9c2), so it waits while its
worker holds any sole copy. With that rule off, random pipelines 551 and 553 took 1.00 and 0.98 of 0.3.0's time instead of 1.3 and 1.5.

**The margin of a class without samples** kept ready tasks queued beside idle workers. Lowering it from 3 to 0.3 for those gained about 0.5% on
joint and fleet, and 0.1 to 0.4% on random pipelines. Pipeline 999 went from 1.50 to 1.17, and 977, with disks of 11 MB, from 1.70 to 1.92.
Revising a home before each prefetch that exceeds all earlier ones gained nothing.

## What each mechanism is worth

Each row disables one mechanism. Figures are makespans over those with it; differences under 1%, and under 5% on fleet, are noise.

| Mechanism | Without it | Decision |
|---|---|---|
| Moving a leading task to the emptiest worker | Small disks 0.99 to 1.01 | Deleted |
| That, moving replicas away, and the order of open groups between jobs | Several jobs 1.02; each by itself 1.01 at most | The other two stay |
| Large jobs take turns | Several jobs 1.13 | Stays |
| `follow_data` | half of full 1.11 | Stays |
| `find_wider_candidate` | Random pipelines 1.02, one 1.43 | Stays |
| No lookahead before a critical successor | One shape 1.24 | Stays |
| A consumer follows its producer in a worker's simulation | fleet 1.02 on 12 seeds, one 1.25 | Stays |
| That, copies to consumers outside the problem, and per-worker CPU speeds | fleet 1.07 | They stay |
| `claim_for_holder`; `add_unclaimed_work` | 0.99 to 1.01, with up to 7% more bytes on the shapes | They stay |
| Other jobs' work on a worker | Several jobs 1.00 | Stays, because no suite has several jobs on ample disks |

## Plans that gained nothing

The emulator's `control` took 146 to 171 µs of CPU time per task, against 42 in 0.3.0. A log of the plans showed one in nearly every
turn, each with a gain under 1%: every claim counted as new work, and the credit was too generous to stop them. Those plans also moved
tasks, because an object of 10 kB looked free.

| Change | Effect | Kept |
|---|---|---|
| A pause in proportion to the plan's work over the cluster's CPUs | 69 µs, but joint 1.016 and half of full 1.019, on 10 and 3 seeds | No |
| Exponential backoff after gains under 0.5%, only while unclaimed tasks remain | With the next row, 57, 42, 49 µs against 149, 135, 136; 0.3.0 took 38, 40, 44 in turn | Yes |
| A regression at each doubling of the samples, instead of each quarter more | It had become the largest entry of the profile. Traces 1.003 against 1.009 | Yes |
| A transfer costs a further 50 or 200 kB | Real workers moved 0.08 and 0.066 on control, instead of 0.11; 0.3.0 moves 0.065 | 200 kB |
| The event loop builds a problem in slices of 8,192 rows, and prefetches them | With the other changes, `latency` p99 22.3, 22.1, 19.0 ms against 23.7, 25.7, 22.9. Without slices a build still took 6 to 9 ms | Yes |

With real workers on 10 CPUs and tmpfs, control took 1.62, 1.65, 1.87, 1.82 and 1.73 s, and 0.3.0 in turn 1.40, 1.72, 1.71, 1.70 and 1.67 s.
The scheduler's CPU time in so short a job is still 81 to 94 µs per task, against 43 to 60.

## Critical paths on slow workers

0.3.0 takes 1.25 to 1.45 times the larger of work and critical path on random pipelines, depending on the seeds, and 1.51 times on traces.
That bound ignores transfers and puts the path on a worker without slowdown, so the goal of 0.9 needs 30 to 50% of the gap to it.

The worst trace (1.78) showed two faults. A worker with a true slowdown of 1.39 was estimated at 0.5 to 32, because one unusual task
erased its history. And a task that became ready started at its home before a plan could move it. Neither fix gains much alone, which
is why the earlier try with two outliers had failed. On 15 Nextflow traces, with 4 workers of 8 CPUs and six seeds:

| Change | Ratio | Over 5% slower, of 90 |
|---|--:|--:|
| None | 1.009 | 29 |
| Two outliers for a change, Student's t weights, and little weight for tasks under 20 ms | 0.995 | 27 |
| A ready task moves to a faster idle worker | 0.995 | 31 |
| **Both** | 0.933 | 13 |
| Both, and a margin of at most 0.1 on a task's time | 0.944, and fleet 1.03 | 15 |
| Both, and residuals against the regression's prediction | 0.947 | 13 |

A worker that has changed also loses its samples of CPU time per byte, and its slowdown becomes their prior. On 40 runs of independent with a
worker that slows tenfold after 4 to 8 s, that took the makespan from 0.96 to 0.87 of 25df00f's. More weight for the outliers gave 0.91.

On seeds from 2001, which no choice used; the trace files are the same:

| Suite | 25df00f | Afterwards | Over 5% slower, of 60 | Worst |
|---|--:|--:|---|---|
| Random pipelines | 0.99 | 0.98 | 12 to 8 | 1.32 to 1.29 |
| Traces | 0.99 | 0.94 | 10 to 6 | 1.32 to 1.42 |

With the changes of both sections, the presets with zones took these multiples of 25df00f's makespans, on seeds from 1001: joint 1.004
(120 seeds), compute 0.999 (16), fleet 0.998 (60) and half of full 1.002 (30). None of these changes has run on a cluster of machines.

Without `add_unclaimed_work`, random pipelines now take 1.015. Without `claim_for_holder` no suite changes, but none of them has
input files, so it stays.

## What is left

- **fleet** is limited by its links: each worker moves about 4.7 GB each way at 200 to 250 MB/s, and two broadcasts add 3 s each.
- **Random pipelines** are at 0.97 to 1.00. Five of the six worst on seeds from 501 and 1001 (1.42 to 1.96) have disks below 32 MiB.
  The sixth (1.41, seed 1094) has 92,000 moves for 2,821 tasks; see the next item. Seed 544 (1.32) moves readers away from a relay
  chain, and their downloads probably slow it.
- **Chains that alternate between a whole worker and one CPU**, as in seed 1094. The dispatcher runs such tasks in batches, and the
  timeline does not, so plans keep moving them. With `--max-tasks 20000`, one run took 58.0 s with 380,000 moves, 45.9 s without plans,
  and 40.6 s on 0.3.0. Starting the widest task first in the timeline left 29,000 moves, but still took 58.3 s. Letting a wide task
  collect slots while too few narrow ones are queued took 68.1 s. Neither was kept.
- **A worker that slows tenfold near the end** still takes independent to 26 s on average. In the one run examined, it kept downloading inputs
  for 40 s, while its estimated slowdown was 4.
- **Bytes.** compute moves about 0.45, because a byte on an idle link is cheap. half of full moves 0.51 to 0.53: five or six
  workers run a batch's calls, since the others' disks are too full to claim further parts.
- **Size.** The policy, the model, the timeline and the search have 5,840 lines, against 0.3.0's 4,100.

## The rules and constants of 0.6.0

The planner runs beside the event loop, on one job's tasks that have a home, up to the next barrier. A large job is planned
a few dozen workers at a time. A plan is made twelve times during the time that it covers, and at once after a claim, after
new estimates, or while a worker idles beside queued tasks. While unclaimed tasks keep all workers busy, plans that gain
nothing back off to two per second. The minimum pause grows with the planned work, to 0.3 mean run times for 2,000 tasks, or a tenth of
that while a worker has no work. A job in which nothing runs or starts backs off to one plan per minute.

| File in `src/plan` | Does |
|---|---|
| `timeline.cc` | Simulates each worker's slots, downloads and syncs, and sums the load of its CPUs and its link. A second of any of them has a price that rises with the fifth power of the time at which the plan would end because of it. Their sum is the one cost function |
| `placement_search.cc` | Grows a batch from one task along its objects, moves it to another worker, and keeps the prefix with the lowest cost. It starts from the costliest waits, from the workers that end last, and from tasks whose data lies elsewhere |

A worker that could claim further tasks has a price for all its busy time. So in the middle of a campaign few workers run a
group's consumers, which saves copies, and near the end all do. Bytes that a plan adds have a further price, and so has each
move, because estimates are noisy. Where links are fast beside the tasks, the price of bytes is raised up to 100 times, until moving
every object would cost twice as much as all tasks. There, while disks have space, claims balance the load instead of plans.
In the last 40% of a job's work, that raise falls with the square of the work left. A move costs more while the task's input sizes are
unknown, or if it does not fit on the disk of its new worker.
