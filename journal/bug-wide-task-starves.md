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

**Cost.** Units idle while they are collected, on every worker that could run the task.

**Test.** `FairnessTest.WideTaskDoesNotStarveBehindOlderJobOnOnlyWorker`, `TaskWithSeveralGpusDoesNotStarve`,
`WideTaskDoesNotStarveWhileItsJobRunsAnotherTask`, `SpareGpuRunsTaskOfLowerPriority`,
`HigherPriorityCollectsGpusBesideItsOwnAttempt`, `AlternatingWideJobsDoNotStarveSmallJob` and
`WideJobsDoNotStarveTaskThatExceedsSpareUnits`.
