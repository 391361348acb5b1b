# Pools: keeping a campaign supplied with workers

## Problem

Somebody had to submit allocations by hand all through a campaign. After the idle timeout, a new job waited for ever with "no worker is active".
[The manual](../docs/pools.md) has the rules that came out. Only the chosen design was built and measured; the alternatives below were rejected on paper.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does the pool run? | As a client | In the scheduler: its machine may not be able to run `sbatch`, a blocking `squeue` does not belong in its loop, and the allocations would have to be journaled |
| What does it store? | Nothing for Slurm, which finds jobs by name. A process id and its start time for each run of a command | A list of Slurm job ids: an `sbatch` that times out may still have submitted a job, which such a list would lack |
| Which worker belongs to which allocation? | The variable `HANDOFF_ALLOCATION`, which the worker sends in its Hello | The worker's name: a command may set any name, or the same for all. Counting without matching: the pool could not tell which allocation to cancel, or a working one from one that hangs |
| What names a pool? | A hash of its arguments and the cluster id | A default name: two pools would need an option, and a pool with changed options would learn its shape from the old workers |
| Two processes for one pool? | The newer takes over | The newer is refused: after a machine's crash, the restart would wait for a timeout |
| How are ready tasks counted? | An index by class that follows the core's changes, built at a pool's first request for a job | The policy's queues: they depend on the connected workers, and a pool starts with none. A scan for each request |
| How much of a worker does a task fill? | One over the number of such tasks that fit | Its share of the CPUs: tasks with 9 of 16 CPUs would get 56% of the workers that they need |
| How are the ends staggered? | By early drains, once a successor has joined | Shorter `--time` for some jobs: that works only on Slurm, and kills the tasks at the end, whereas a drain lets them finish |
| Does a successor count towards the maximum? | Its predecessor stops counting | A strict maximum: with one worker and no store, every output would be lost at every limit |
| When does a surplus worker leave? | After twice the start delay | A fixed timeout: ten minutes waste a short job's workers, and seconds lose a place that took an hour in the queue |
| What does Ctrl-C do to busy workers? | Nothing | Drain them: a restart of the pool's service would then cost the whole fleet |

## Measurements

All are from one machine with 32 cores whose load average was between 80 and 110, so the times are noisy.

**The night** of `bench/run_fleet.py steady`, on up to 30 workers with 16 CPUs, with and without `--pool`. Idle is `unused_capacity_share`. For the pool it counts every
run from its start to its exit, also after the job, and the makespan includes starting from no worker. The fixed fleet counts only while the job runs.

| Seed | Fixed: makespan | Idle | Pool: makespan | Idle |
|---|---|---|---|---|
| 1 | 167.4 s | 10.8% | 168.7 s | 5.1% |
| 2 | 164.2 s | 9.5% | 167.4 s | 4.3% |

No task was rerun. The pool moved 0.66 and 0.68 bytes for each byte written, and the fixed fleet 0.53 and 0.52. The night passes 120 times faster than real time, but the pool's
shortest surplus timeout of 2 s does not, so it stands for 4 minutes.

**A campaign on Slurm 22.05** (`tests/slurm/test_campaign.py`): two chains of 100 steps of 3 s, without a store, on two allocations of one minute at a time. It used 21
allocations and 200 attempts, so no work was repeated, and the test took 314 s.

**The scheduler's CPU time** with one job of ready tasks, no worker, and a pool that asks five times a second:

| Tasks | 10 s without a pool | The pool's first second | The next 10 s |
|---|---|---|---|
| 10 | 23 ms | 5 ms | 25 ms |
| 1,000,000 | 20 ms | 41 ms | 34 ms |

## Tasks that outlast an allocation

Such a task restarted on every successor without an end.

| Option | Result |
|---|---|
| The task is no load of the pool, and waits for a longer limit | Built first. It still restarted without an end on the worker that holds the files of a job without a store |
| Also let that worker leave | Its files are lost, and their producers are load again |
| Wait where possible, and otherwise fail | Two outcomes, and a race decides between them: the successor has the task before the pool can drain it |
| **The task fails** | Chosen. It is one rule, and the demand no longer needs to know such tasks |

A successor joins early and has used up to half of its time when the task restarts, so an attempt counts if it had 40% of the longest lifetime that a worker of the pool has had.
The first version also took one end after 90% as proof. That went, because a failure would then follow from a single attempt that hung or ran on a slow node. The price is two more allocations.
The thresholds follow from the lead time, and were not tuned.

## Wrong guesses

- The successor was meant to join before its predecessor drains. In an allocation of one minute, the script's own drain starts 30 s after the start, which is about when the successor
  is requested. So the pool also treats a worker's own drain as its end, which covers preemption too.
- Busy workers were first drained only above twice the need. A pool that was restarted with a lower `--max-workers` would then have stayed above it.
- The lead time first ignored the worker's own last drain, so short allocations left a gap of one start delay. The worker does not report its `--drain-timeout`, and a self-started drain
  cannot be told from a preemption, so the pool reads the option from its arguments.
- A pool that rightly started nothing left the job with "no worker is active" and no reason. The status now names the request that does not fit.

## Not covered

- A task's expected run time is not compared with the time limit of an allocation.
- A task's `disk` is not compared with the workers' disk limit before a start.
- The start delay does not depend on the queue's present length.
