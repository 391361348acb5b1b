# The simulator's checker rejected two correct histories

- **Found by:** Random seeds. A model examined them. Neither is a bug of the scheduler.
- **Seed 1741001995** broke promise 5, "the speculative attempt changes an output". An attempt was discarded before its sync, while its
  worker was disconnected, so no message showed the delete. The checker counted that replica as a copy of a later attempt's equal output,
  whose only holder was lost. Now it ignores a worker that has been disconnected since before the discard, as it does for other deletes.
- **Seed 1861000781** of `--hold --minimal-disks` broke promise 3, "abandoned without a cause". A stopped job
  [waits for a lost result](bug-stopped-job-drops-result.md) and then abandons it, one record before its hold would. The checker now accepts
  that if `max_failed_tasks` tasks have used up their retries, the result has no healthy holder, and its producer does not have
  `rerun = "never"`. It does not check how long the job has waited.
- **Tests:** `CheckerSeedsTest`.
