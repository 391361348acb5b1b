# An unreachable worker prevents the steps that free disk space (open)

- **Found by:** A tester (a model).
- **Symptom:** A result on a worker that the client cannot reach is never delivered, if the only peer has space for it only without the
  second copy of an input file. And a job that fits the healthy worker only by mirroring waits out each exclusion of an unreachable
  one, up to 384 leases, with a note that advises a higher `--disk-limit`.
- **Cause:** `handle_failed_download` evicts nothing beyond `kKeptLastCopy`, and no stall follows while the job has a collector, even
  one whose downloads fail. `get_stall_rules` counts the cluster as unstable during every long exclusion, which also prevents mirroring.
- **Fix:** None was attempted, for lack of time. Both fixes would delete copies while a worker is in doubt, so they need a search with
  the simulator first.
- **Tests:** `unreachable_result_without_spare_space_hangs` and `long_exclusion_blocks_job_that_fits` in `tests/known_bugs/space`.
