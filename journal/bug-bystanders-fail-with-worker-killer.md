# Tasks failed together with a task that killed their worker

**Found by** a tester (a model). Three 20 s tasks shared five workers in a row with a task that killed each, and all four failed.

**Cause.** A loss counts against every started attempt, and the requeued tasks were placed together again.

**Fix.** A task that the next loss would fail is exclusive: it takes all slots of its worker, and the core refuses any attempt beside
it. The same holds for the count of workers that a signal has stopped. With `--max-worker-losses 1` no loss comes before the last, so
every task on the worker still fails.

**Cost.** One worker starts nothing until it is empty, and its other CPUs then idle. At first every worker did so, which a tester
(a model) found. Isolating tasks after two losses was rejected: at 2%
of workers lost per hour, about 80 of 200,000 one-hour tasks meet two losses by chance.

**Test.** `WorkerKillerTest.FailsAlone`, with and without restarts of the scheduler, and
`AssignmentTest.TaskThatMustRunAloneReservesOneWorker`. The count of signals has no test of its own.
