# Stalls per job

**Problem.** The core looked for space only while the whole cluster was idle. One long task of another job hid every stall: the blocked job had no note, no step
applied, and its client had no timeout. The twelve steps depended on each other through five flags and on timers for absent, lost and excluded workers.

**Decision.** [Four steps](../docs/scheduler-core.md#stalls), per job. Most of the others gave up copies, and went with [protection](protected-objects.md).
The timers became one journaled fact: the largest pool and disk that the job has seen. A job that fitted those waits for their return.

| Option | Result |
|---|---|
| Drop needed outputs and restart the job | Rejected: it breaks promise 3 |
| Search beside any activity, without pausing the policy | A livelock in 2 of 1,800 seeds: the search evicted a download, the policy started it again, and that download kept the cluster from being idle |
| Search only beside running tasks, and leave their jobs' replicas alone (chosen) | No livelock. Transfers end by themselves, so waiting for them is safe |
| Search only for a task that admission accepts | A job beside one task that had booked 10 bytes waited for that task, because only a job that is alone may exceed the pool's margins |
| Overrule admission if the running jobs need under 1% of the largest disk (chosen) | That job spills or fails within its usual time. Larger running jobs keep their booking, and the stalled job waits with a note |

A task with `rerun = "never"` gets the store before a smaller reservation, because a kill for space would repeat it.

A collector now times out on its own failures alone. The conditions on other jobs' tasks, which were meant to spare a wait that might still succeed, were the cause of three hangs.
The exit costs nothing, since the job stays live. An upload still waits for the job's own running tasks, because its timeout stops the job.

## The spin near a time limit

A worker that preferred a wide task to a batch of narrow ones claimed it without checking its remaining lifetime, released it in the next step, and never started
the narrow ones. `TimeLimitTest` did not end within 100 s before the check was added, and takes under 0.2 s with it.
