# Backup attempts

## The problem

A task that had started stayed where it was. On the simulated night of `bench/run_fleet.py`, 0.5.0 took 1.34 times the bound if one
of 30 workers became ten times slower near the end (`slow`), and 1.78 times if one task hung for four hours (`hang`). Nothing in `status` said which task held the job.

## How two attempts end

The core had one attempt per task in a dozen places: its number, its worker, its revocation, its retries. The aim was a rule that leaves them as they are.

| Option | Result |
|---|---|
| Kill the straggler and start it again | A prototype of 0.5.0 reached 1.16 on `slow` and 1.13 on `hang`. It kills a task that is rightly long, each time |
| Two equal attempts, each with its own row | Not built. Every handler would need a case for the other attempt |
| Hold the winner's report until the loser confirms its end | Not built. A process in an uninterruptible read, or a paused machine, would still hold the job |
| Commit at once, and keep the loser registered until it reports | Not built. A finished task would have an attempt, whose inputs a rollback may change, and that would have to be journaled |
| **Drop one of the two before anything else happens** | Chosen. A success drops the other attempt, and any other end drops the attempt itself. The old code then sees one attempt |

The drop needed no new message. `AttemptAck` without a commit already made a worker kill an attempt, forget it and delete its puts, and a `Welcome` that
omits the attempt does the same if that message is lost. The price is that the scheduler reuses the loser's slot and reservation a moment early, as after
the end of a job. The worker's own admission covers that.

## What the first end costs

| Option | Hole |
|---|---|
| Each failure uses a retry | With `memory = ["1GiB", "3GiB"]` and one retry, both attempts exceed 1 GiB and the task never gets 3. One outage would use two retries without the `retry_delay` between them |
| The first end is free | A task that always fails after a long time never fails: each survivor gets a backup before it ends |
| **The first end is free, for at most three backups until the task is pending again** | A task that always fails late may run four times per retry, on slots that were idle |

## When a backup starts

An attempt is a straggler at three standard deviations of its class's logarithmic run times, but at 2 to 5 times its estimate, and 2 s beyond it.
Only this threshold was tried on the nights.

- The planner's estimate was of no use. A running attempt raises it as a lower bound, so in a class of three samples the attempt never exceeds it
  fourfold. The threshold uses finished attempts only.
- A step with one task has no sample, and a hang there would hold the job with `speculate` too. Such a task is compared with the job's slowest step.
- A dropped attempt reports no run time, so its worker would never be found slow. The ratio of the two attempts' times is now a sample of that worker's speed.
- A wrong guess: that backups would have to take slots from ready tasks, because the fleet is still busy at the time of the fault. Idle slots suffice on both nights.

## Measurements

Makespan over the bound from `bench/run_fleet.py --simulator`, one figure per seed. The goal was 1.15.

| Night | Seeds | Without `speculate` | With it | Backups |
|---|---|---|---|---|
| `slow` | 201 to 203 | 1.175, 1.111, 1.250 | 1.105, 1.094, 1.100 | 9, 11, 10 |
| `slow` | 211 to 213 | | 1.111, 1.091, 1.103 | 6, 14, 23 |
| `hang` | 201 to 203 | 1.794, 1.760, 1.758 | 1.118, 1.091, 1.102 | 2, 1, 2 |
| `hang` | 211 to 213 | | 1.106, 1.106, 1.112 | 3, 1, 5 |
| `steady` | 211 to 213 | 1.115, 1.098, 1.104 | 1.115, 1.096, 1.110 | 2, 1, 4 |

What remains is the tail of the night without faults. The bytes moved per byte written stay between 0.67 and 0.72 in all rows. The gain of the
sample of the worker's speed was not measured by itself.

On real processes, the two nights ran side by side on 32 cores that other programs kept at a load of 100 to 150. Results and cleanup were verified.
There are only two seeds, and one run of 0.5.0 between them.

| Night | 0.5.0, seed 220 | With `speculate`, seeds 220 and 221 | Backups |
|---|---|---|---|
| `slow` | 1.213 | 1.127, 1.153 | 7, 17 |
| `hang` | 1.733 | 1.124, 1.147 | 1, 2 |

## Testing

`faults --speculate` lets attempts hang shortly before the faults. The default policy starts 0.6 backups per seed, and the hostile policy
about eight. The checker's one wrong verdict came from a turn that resumed an attempt in a `Welcome` and then dropped it: it took the attempt's puts for replicas.

| Planted bug | First seed | Caught as |
|---|--:|---|
| `both_attempts_commit` | 47 | The committed attempt is not the current one |
| `outputs_of_two_attempts_mix` | 46 | The committed attempt did not write the journaled bytes. Before that check, it showed only as a job that did not end, at seed 460 |
| `loser_keeps_running` | 1 | An output of a dropped attempt stays |
| `loser_keeps_its_puts` | 6 | The worker's digest differs |
| `backup_without_speculate` | 15 | A task without the key has two attempts |
| `backup_kills_long_attempt` | 1 | An attempt is discarded on a healthy worker |
| `backup_survives_rollback` | 3764 | A commit with a superseded input. A rollback rarely meets two attempts, so a unit test covers it too |

The hangs also found an older bug. An attempt of unknown size reserves all of a small disk and books nothing, so another job, whose upload
needed that disk, counted as deadlocked and failed. `is_deadlocked` now sees that reservation.

One of about 20,000 seeds is unexplained: in `faults --speculate --policy hostile --hold --minimal-disks`, a job that fits failed for space, 38 s after the last backup had ended.
Another job had filled the disks with outputs of `rerun = "never"` and waited itself, as in the known bug `simulated_never_output_blocks_job_that_fits`.
