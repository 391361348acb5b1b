# The dashboard's ETA

In 0.2.0 an array's ETA rose during each wave of long tasks, and a job had none.

The ETA is now the remaining task time over the mean number of assigned tasks. The time that running tasks have spent
counts as done, so the estimate falls between two waves too. On four synthetic schedules, from 4 slots with 60 s tasks to
400 slots with 1 h tasks, it stays within 5% of the makespan of the true remaining time.

The first version divided each array's work by that array's own concurrency. The tests had one running array and passed. A
screenshot of a joint campaign on 400 emulated workers then showed 18 min for `call` in a job with 2 min: `call` had hardly
started, and would get the slots of `align` and `merge` later. An array's ETA is now at most the job's. Both are therefore
too low for an array that `max_concurrent` limits, until the other arrays have ended and the mean has followed.

## A forecast in the scheduler

That ETA was up to 11 times too low when a step ran fewer tasks at once than the steps before it, because counts of tasks say
nothing about dependencies or limits. The timeline planner cannot replace it alone: it covers only tasks that have a home, up
to the next barrier. So the scheduler list-schedules all open tasks on one pool of CPUs in the background, with each step's
limit, and takes the timeline's end for tasks that wait for inputs. The dashboard's estimator is deleted.

The ETA over the true remaining time, between 10% and 90% of 70 simulated jobs (random pipelines, traces, joint and compute):

| | Samples | 5% | 25% | Median | 75% | 95% |
|---|--:|--:|--:|--:|--:|--:|
| Every step has a finished task | 365 | 0.19 | 0.67 | 0.91 | 1.03 | 1.93 |
| "At least" | 692 | 0.05 | 0.22 | 0.51 | 0.90 | 1.27 |

The old estimator was not measured on these jobs. With equal run times, and with a step that one GPU limits, the error is
below 2 s of 80. On joint the ETA is about 0.75 of the truth, because only the planned tasks' transfers count.

| Tried | Result |
|---|---|
| Without the timeline's ends | The mean absolute logarithm of the ratio rose from 0.59 to 0.63 |
| The timeline's end for runnable tasks too | 10% too high behind a GPU, because the planner expects a blocked worker to stay blocked |
| Dividing run times by the recent slot utilization | That error rose from 0.51 to 0.59, with a worst case of 261 times |
| Guessing the run time of a step without a finished task | A median of 0.85, but "at least" was false in over a quarter of the samples |
