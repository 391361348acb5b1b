# Tasks with many CPUs or several GPUs starved behind other jobs

**Found by** a tester (a model), twice. A task with `cpus = 4` waited until an older job had no task left, while that job ran one task
at a time. A task with `gpu = 4` and a higher priority was overtaken by hundreds of tasks with `gpu = 1`.

**Cause.** Once the worker was empty, both jobs had no CPUs, and the lower id won the tie. And a task that lacked units was skipped, so
later ones took each unit that became free.

**Fix.** A job for which a worker has kept slots or units free goes first with tasks of that kind, until one is assigned. A task that
waits for units keeps them from later candidates, unless it must wait for an attempt of its job anyway, which will free them all.
A task that is passed over for a reservation gets the next one. Breaking every tie by the time of the last start was rejected, because many
small jobs would then all begin before any ends.

**What failed.** A tester (a model) broke the first version twice. It only won ties, so the task still starved while its job ran
anything else. And tasks with 3 of 4 GPUs kept the fourth idle. Another tester (a model) broke the second: two wide jobs reserved in
turns for ever, and a running attempt ended its job's claim to further GPUs. A fourth tester (a model) broke the third: a task was passed over
only if it fitted the spare slots, so `cpus = 2` starved behind two jobs with `cpus = 3`, and any task behind one job that takes a whole
worker. Now a job that runs nothing is passed over whether it fits or not, and also whenever a wide task of another width starts.
Jobs with equally wide tasks that leave nothing spare still run in the order of their ids, as jobs with one CPU do.
A fifth tester (a model) showed that a turn then covered one task: 16 tasks with `cpus = 1` ran one at a time between tasks with
`cpus = 8`, in 34 s instead of 8 s. Now a turn covers all tasks of its kind that can start on that worker at the same instant.
That alone left 33 s in the simulator, for two reasons. A task's kind changes with its first size sample, so the assignment did not end
the reservation; reservations now ignore that part of the kind. And attempts that were queued ahead used up turns (9.4 s), so a reserved
narrow task, and one that takes most of a worker beside another job's narrow ones, wait for free slots. That costs a round trip per turn.

**A job that runs a task elsewhere** still starved behind one whose tasks take a whole worker. It had fewer CPUs only while the wide
task ran, and more whenever the worker was free. Passing over every job was rejected on paper: each wide task's start would give a turn to
jobs that already have more CPUs, and each turn ends with idle slots. Now such a job is passed over if that start takes the wide job's share
past its own, and the two tasks cannot share the worker (`WideJobDoesNotStarveJobThatRunsATaskOnAnotherWorker`).

**What remains.** A job that holds at least the wide job's share waits until its own tasks end, as the order by CPUs intends. So does a
task that the planner has queued on the worker that its job occupies, as happened to one with `cpus = 1` in a variant of that test.

**Cost.** Units idle while they are collected, on every worker that could run the task.

**Test.** `FairnessTest.WideTaskDoesNotStarveBehindOlderJobOnOnlyWorker`, `TaskWithSeveralGpusDoesNotStarve`,
`WideTaskDoesNotStarveWhileItsJobRunsAnotherTask`, `SpareGpuRunsTaskOfLowerPriority`,
`HigherPriorityCollectsGpusBesideItsOwnAttempt`, `AlternatingWideJobsDoNotStarveSmallJob`,
`NarrowJobFillsTheWorkerBetweenWideTasks` and `WideJobsDoNotStarveTaskThatExceedsSpareUnits`.
