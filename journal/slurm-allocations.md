# Following a Slurm allocation

## The problem

The script asked Slurm once for the allocation's end, and took everything else from variables. A model read it against the manual of
Slurm 22.05, and found six disagreements. The worst lost data. On a real Slurm, a worker of 0.5.0 with a limit of one minute was suspended
for 55 s. Slurm gave that time back, but the worker logged a drain of "-10 s" on its resume and exited, and the script deleted a finished output.

## The end can move

The script now asks again, and writes each answer to the worker's stdin. Each heartbeat passes the remaining time to the scheduler. In the same
experiment the worker kept the output, and drained 30 s after the resume.

| Question | Option | Result |
|---|---|---|
| Who keeps the time | Only Slurm, with `--signal` before the end | Rejected by argument: the scheduler needs the remaining time to place long tasks, and the signal can be a minute early |
| | A clock that stops during a suspension | There is none for one process, and it would miss a changed limit |
| | The worker runs a query, or reads a file | Rejected by argument: it would have to supervise a child, or could block on a disk |
| | Lines on a pipe | Chosen. They have durations, so a line that was computed before a suspension is still right after it |
| The moment after a resume | Wait for the next line | Rejected: the controller may not answer, and the drain cannot be undone |
| | Add the length of the stop | Chosen. The event loop runs at least once a second, so a longer gap is a stop. If Slurm has not moved the end, the next line corrects that |
| `GraceTime` | Poll every few seconds | Rejected by argument: a thousand workers would load the controller |
| | `--signal B:USR1` | It needs the site's `preempt_send_user_signal` |
| | Run the worker under `srun` | Rejected by argument: the first SIGTERM would kill the running tasks too |
| | An idle job step whose end triggers a query | Chosen. The worker began its drain in the second of the preemption, and a running task finished |

Otherwise the script asks every two minutes, and 5 s before the last drain.

A wrong guess: `scontrol` was expected to show the new end of every preempted job. It shows none for a job without a time limit. Such a worker
drains until Slurm's second SIGTERM, which cuts any drain to `--drain-timeout`.

## Resources

All values now come from `scontrol show job`, which runs without the submitter's `SLURM_*` variables. Repairing the variables cannot work: a job
with `--mem-per-gpu`, `--mem-per-cpu` or `--mem=0` kept an inherited `SLURM_MEM_PER_NODE`. `squeue` has no GPUs in `tres-alloc` by default.
On a cluster that does not allocate memory, `Mem` is 0, and the request counts instead.

## What remains

- A drain that has begun is not undone by a later end. The worker keeps its files until that end, but takes no tasks.
- A limit that is lowered to less than two minutes can arrive as a SIGTERM, with only `KillWait` for the drain.
- A suspended worker cannot drain, so a job that is cancelled while it is suspended loses its files.
