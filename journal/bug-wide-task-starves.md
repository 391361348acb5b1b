# Tasks with many CPUs or several GPUs starved behind other jobs

**Found by** a tester (a model), twice. A task with `cpus = 4` waited until an older job had no task left, while that job ran one task
at a time. A task with `gpu = 4` and a higher priority was overtaken by hundreds of tasks with `gpu = 1`.

**Cause.** Once the worker was empty, both jobs had no CPUs, and the lower id won the tie. And a task that lacked units was skipped, so
later ones took each unit that became free.

**Fix.** A job for which a worker has kept slots or units free wins ties until its next attempt. A task that waits for units keeps them
from later candidates, as the worker's own queue does. Breaking every tie by the time of the last start was rejected, because many
small jobs would then all begin before any ends.

**Cost.** Units idle while they are collected, on every worker that could run the task.

**Test.** `FairnessTest.WideTaskDoesNotStarveBehindOlderJobOnOnlyWorker` and `FairnessTest.TaskWithSeveralGpusDoesNotStarve`.
