# The wait for a crashed holder had no end in a local run or an empty pool

- **Found by:** A tester (a model) who attacked the longer wait for crashed holders.
- **Symptom:** `run --local` waited 10 minutes for a worker that nobody restarts. With a pool, a job whose input file was lost never ended.
- **Cause:** A local run counted a crashed worker as able to return. The waits run only while the scheduler hears a worker, and the job was no demand for the pool.
- **Fix:** A local run awaits no crashed worker. A job that awaits a lost object keeps one worker of a pool.
- **Tests:** `LastCopyTest.LocalRunAwaitsNoCrashedHolder`, `PoolTest.KeepsAWorkerWhileAJobAwaitsALostObject`.
- **Cost:** One idle allocation for up to 10 minutes.
