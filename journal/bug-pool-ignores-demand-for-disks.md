# A pool does not start the workers that a job's files need (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A `never` task waited without end for its second copy. A job with 60 MiB of uploads failed on the first 50 MiB worker of a pool of
twelve. Files of a draining worker were lost beside a peer that was full or too small.

**Cause.** `count_workers_for_files` and `count_needed_workers` estimate the need from special cases: one worker for any uploads, two for protection
only if the pool is not ephemeral, nothing for a draining worker's files, and a whole disk for any other worker. `fail_for_space` does not know that a
pool can grow.

**Open.** No fix was tried. Proposed rule: The demand for storage is the bytes and copies that have no place on the workers that stay. A job fails for
space only once no pool can grow.

**Tests.** In `tests/known_bugs`: `pools/pool_starts_no_worker_for_second_copy.py`, `pools/pool_job_fails_for_space_on_first_worker.py`,
`pools/pool_starts_no_successor_for_drain.py`, `pools/pool_relies_on_small_worker.py`.
