# Three small leaks (two are open)

**Found by** testers and reviewers, which are models.

| Leak | State |
|---|---|
| A power loss of the client brought back `.handoff/partial-*/lock`, whose removal was not synced | Fixed at the cost of one `fsync` per collector. `test_removal_of_the_staging_directory_is_synced` shows it |
| A restart starts the missing-input wait anew for a job's lost objects beyond 1,000 | Open; `missing_wait_restarts_beyond_limit` shows it. The list is journaled four times a second, so it needs a bound. One shared time for the others would shorten the wait for an object that the restart itself loses, and fail its consumers early. Neither was built |
| The scheduler keeps a few KiB for each worker directory, and about 20 bytes for each job | Reduced, see below. Task rows and journal records name a worker by its index, and a returning worker's record detects an outdated journal. A job's token keeps a submit that is repeated after any delay from running twice |

## A worker that has left

The scheduler now frees its environment and its empty hash tables, which kept the capacity of their busiest time.

| Bytes per worker that has left | Before | Now |
|---|--:|--:|
| `WorkerMemoryTest`: an environment of 10 kB and 200 downloads | 62,456 | 2,774 |
| Real workers without tasks, 480 joins, with the dashboard | 9,591 | 8,277 |
| 160 joins with `--http=off` | | 2,816 |

The first guess was that the 10 KB of `scheduler_keeps_memory_of_departed_workers` were these tables. Over half was the dashboard's series, which it keeps only for the last 1,000
departed workers. The remaining 2.8 KB grow without a bound: 28 MB per day if 10,000 workers are replaced daily. Reusing an index would end that, but was rejected for this release. A forgotten worker
that returns would prove the journal outdated and stop the scheduler, so that needs a new journal record.
