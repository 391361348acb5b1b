# Which rules dispatch needs

## Three cases that a new user met

Real processes on one machine, once each. The tests in `DispatchTest` simulate the same cases.

| Case | 0.3.0 | Now | Cause and change |
|---|--:|--:|---|
| Four samples over intervals of 12, 2, 2 and eight times 1 s, on 4 x 2 CPUs | 18.1 s | 12.1 s | The serial order kept ready tasks on a stack, which reversed the file. It reversed the producers of a gather too |
| 12 tasks of 5 s on four workers, of which two have `--time-limit 14s` | 14 attempts | 12 attempts | The scheduler did not know the limit. `Hello` now has it. Both took 20 s |
| Two plain tasks and a GPU task of 5 s, on a plain and a GPU worker | 10.0 s | 5.0 s | A worker now takes tasks with resources first, and plain workers get the first offer of a shared task |

A task that no worker has the time for still starts, because its estimate may be too high.

## Removing rules

The two experiments of [task-run-times.md](task-run-times.md) also switched off each rule of `dispatch.cc`.

| Change of the makespan on random pipelines without the rule, in percent | ±0.3 | ±0.55 | Result |
|---|--:|--:|---|
| A worker with 1.2 times the mean backlog claims no urgent part | -0.5 | -1.6 | Deleted: the planner moves the backlog |
| Narrow tasks overtake a wide one for four times its wait | -0.1 | -0.4 | Deleted. Only tasks that end in time overtake it |
| A critical wide task is exempt from that | -0.1 | | Deleted with it |
| Narrow tasks wait for a batch before they break up free slots | +0.7 | | Kept |
| A worker claims no second part of its own group first | +0.1 | +0.7 | Kept |
| No lookahead beside a critical task | +0.2 | | Kept: the `shapes` suite is 2% slower without it |
| A slow worker claims none of the last tasks | -0.3 | | Kept for workers that are several times slower, which random clusters lack |
| No claim while queued tasks wait for inputs | +0.4 | 0.0 | Kept |

Reserving slots for a wide task that has no home yet gained nothing (-0.2 in both).

## Lookahead

On compute with the preset `one-core-zones` (means of four seeds, 51.7 s), 1,246 of 1,330 gaps between two tasks of a worker
are shorter than 3 ms. All gaps below 0.3 s add up to 0.2 s per worker, and the 21 longer ones to 1.9 s. Queuing ahead while
another worker starves, or beside a critical task, changed the short gaps by at most 0.01 s. Queuing ahead behind tasks that
are ten times longer gained nothing on random pipelines (+0.1). So `count_lookahead_slots` is unchanged.
