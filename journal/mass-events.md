# Mass events with 2 million tasks

## Problem

The goal is 90% of the earlier rate within 15 s of a mass event, and no turn over 250 ms. With 4,000 emulated workers on a quiet
machine, a restart needed 44 s, a failover 45 s, the loss of 30% 19 s, the silence of half 25 s and a drain of 30% 37 s.
[Scheduler scale](../docs/scheduler-scale.md#mass-events) has today's figures: 13, 27, 9, 25 and 4 s. They include the changes of other parts
that landed meanwhile, such as smaller object tables and another order of tasks, and the first runs shared their host with more scenarios.

Two things limit what these times say.

- **The event loop is saturated before the event.** The scenario offers 8,000 tasks per second. Aligners, which come first, cost less than
  merges and calls, so even without an event the rate falls from 7,300 to 5,300 after 70 s. A run that passes that point may never "recover".
- **The disks are nearly full.** After a loss, the groups that were opened for all disks must fit on the rest.

## Method

Profiles come from `perf` on the real scheduler, and from the driver of [recovered homes](recovered-homes.md#method), on a machine with
a load average of 50 to 150. For a quick test, the driver ran a fifth of the job and of the fleet, and its clock advanced by 2.5 to 3 times the
scheduler's CPU time. That saturates it as the full size does. Each figure is one run.

## Changes

| Change | Gain by itself |
|---|---|
| A worker that waits for a dispatch step or for claims starts no prefetch, and the recovery of homes gets 8 times the budget | In the small driver, transfers in the first 6 s after a restart fell from 105,000 to 13,000. The rate was at 90% after 7 s, where it had stayed below 70% for 40 s. The clock factor was 2.5 instead of 3, which is part of that. Simulated makespans: 1.000, 1.011 and 1.007 for `standard`, `losses` and `shapes`, with one seed |
| `JobModel` refreshes its estimates, and samples a restored job, in slices | The turn that adds a restored job: from 378 to 150 ms in the full driver |
| Those slices, and those that queue the tasks, are 6 times larger for a restored job | Not measured by itself. With the normal size they took about 160 turns by calculation, and the real scheduler assigned almost nothing for 3 s longer than before |
| Admission first compares an upper bound of the job's peak, and the sums of waiting tasks have a wide tree of their own | Not measured. `PrefixPeakTree::refresh_nodes` was 3.4% of the real loop |
| `count_open_task` returns early if nothing has changed | Not measured. It was 3.3% of the real loop |
| The search for evictions preloads consumers | `find_next_use`: from 10.6% to 3.7% of the small driver with full disks, after a loss and a drain respectively. `make_space` as a whole went only from 27% to 26% |
| A drain's copy no longer visits all workers to be admitted | Not separated from the others. 1,200 drains took 39 s before, 47 s on a host that withheld a third of the CPU time, and 21 s in the last run |
| A `Hello` reserves its tables and preloads its objects | Not measured. 4,000 of them took 2.6 s of the full driver |

The first row was a feedback loop. After a restart a job accepts no claims until its homes are recovered, so workers idle. An idle worker starts all its
prefetches. Those took the loop's time, the recovery got 11% of it, and it lasted 18 s instead of the 3 s of CPU time that it needs.

Together with the other parts' changes, the whole job went from 216 to 187 s, and from 108 to 94 µs per task.

A small job was thought to have become up to 7% slower than with 0.5.0. In nine alternating runs of `control` on 8 real workers of a quiet machine, the
medians are 1.25 s for 0.5.0 and 1.26 s now, and the ranges 1.20 to 1.39 and 1.22 to 1.44 s. Nothing was changed for it.

## What failed

- **Populating the policy's tables with huge pages** was meant to shorten the turn that adds a job. On a fresh virtual machine that turn went from
  240 to 300 ms, with the refresh, to 900 ms without it. They are plain vectors again.
- **Huge pages for the whole heap** (`MALLOC_CONF=thp:always`), side by side: 7,830 against 7,170 tasks per second before the merges, and 5,540 against 5,290
  afterwards. That is too little for a scheduler that would have to execute itself again to set the option.
- **A guess that a restart splits the groups again** was wrong: the full driver split none. The second dip after a restart coincides with the claims that
  follow the recovery, which place all remaining tasks at once.

## The least that a turn could cost

A turn of 50 ms at 8,000 tasks per second handles 400 tasks. With the [estimate of 200 cold cache lines per task](scheduler-cache-misses.md#the-least-that-a-task-could-cost)
and 39 ns for each independent read, those need 3.1 ms, or 8 µs per task. The loop needs 94 µs, so it is **12 times above that bound**. With small pages, where a read
takes 131 ns, the bound is 26 µs and the factor is 3.6. The reads were timed on the busy machine and the loop on the quiet one, so the true factors are larger.

| Share of the saturated loop | |
|---|--:|
| Changes to the policy, of which 6 points revise homes | 24% |
| Dispatch, of which 5 points build the task's specification | 23% |
| Workers' frames | 18% |
| Starting transfers | 9% |
| Serializing messages and records | 6% |
| Refreshing estimates | 5% |
| Deleting replicas | 4% |

No function has more than 4.2%. The preloads themselves take a fifth, which suggests that the CPU waits for page walks.

## What is left

- On the host that withheld CPU time, a restart took 7 to 8 s to load, parse and plan the graph and derive its tables, and a failover 3 s. The `Hello` frames then took 3 to 4 s. Homes
  that were journaled per part, when it is claimed, would spare both the recovery and the claims that follow it.
- With full disks, each task searches its worker's replicas for evictions about twice.
- The policy's tables of a job are allocated in one turn. That turn took from under 130 to 680 ms, probably because the cost of fresh pages varies on a virtual machine. A forecast
  also copies all tasks in one turn.
- The job of 10 million tasks has not run to its end.
