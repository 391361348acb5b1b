# Three runs that had not finished, without a known cause

A model noted each in an earlier journal entry. Another tried to reproduce them on the code after 0.4.0, on one loaded machine.

## A worker that died after SIGSTOP

**Reproduced, and the cause is outside the product.** A script stopped and continued three workers at random, for 0.01 to 1.5 s with a
lease of 1 s, while jobs ran.

| Started | Result |
|---|---|
| With `setsid` | 995 stops and 15 finished jobs, and no worker ended |
| In the background of a shell that then exited | A worker ended in both runs. The second kept its log: the shell exited after 10 s, and the worker had drained for a signal and exited with code 0 at 10.8 s |

When a process group becomes orphaned, the kernel sends SIGHUP to its stopped member. That is the mechanism that
[the first entry](fault-tests.md#a-worker-that-died-after-sigstop) inferred. SIGHUP then had its default action, so that worker left no log line.

## One of 378 `disks` cases

**Not reproduced.** [The entry](scheduler-core.md#jobs-that-need-several-disks) names neither the case nor its seeds. It did not finish with
0.2.0 either, and other runs of that table had hit a limit on real time. All 378 cases of six new seeds finish now, and none fails for space:

```sh
bench/run_simulations.py disks --first-seed 101 --filter '#10[1-6]$' --timeout 120
```

The slowest take 13 times their bound, on eight disks of 60 MB with frequent losses. So a limit on time is a possible cause, but unproven.

## A worker that ran no task in a series

**Not reproduced.** [That series](planner.md#real-machines) ran on real machines, whose logs are gone. Twelve local clusters of 16 one-core
workers each ran four jobs of 128 tasks. There were three of each kind: a plain start, workers before the scheduler, a scheduler restart
in the first job, and one worker stopped for 5 s in it. Every worker finished at least 7 tasks of every job, except that the minimum was 0 for the
job with the stop. A cause that needs a real network, such as [an unreachable data port](../docs/scheduler-core.md#a-worker-whose-tasks-or-transfers-fail), is
not ruled out. `handoff workers` shows that state.
