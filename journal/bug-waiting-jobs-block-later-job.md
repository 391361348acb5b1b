# Sixteen jobs that waited for a GPU blocked every later job

**Found by** a tester (a model). With 7 of 8 CPUs idle, a job that needed one CPU did not start in 40 s.

**Cause.** A worker looked only at the first 16 jobs, whether or not it could run their tasks. Tasks that fit only a larger worker had
the same effect, and so did `disk` hints, which the first fix missed.

**Fix.** Only jobs with a task that fits the worker, its free disk space and its time limit, and needs
no resource count towards the 16. Others are limited per kind of demand.

**Cost.** A worker without a task passes over all waiting jobs. That counts against the turn's work budget.

**Test.** `FairnessTest.JobsThatWaitForOneWorkerDoNotBlockLaterJob`.
