# Three small leaks (two are open)

**Found by** testers and reviewers, which are models.

| Leak | State |
|---|---|
| A power loss of the client brought back `.handoff/partial-*/lock`, whose removal was not synced | Fixed at the cost of one `fsync` per collector. `test_removal_of_the_staging_directory_is_synced` shows it |
| A restart starts the missing-input wait anew for a job's lost objects beyond 1,000 | Open; `missing_wait_restarts_beyond_limit` shows it. The list is journaled four times a second, so it needs a bound. One shared time for the others would shorten the wait for an object that the restart itself loses, and fail its consumers early. Neither was built |
| The scheduler keeps a few KiB for each worker directory, and about 20 bytes for each job | Open, and not attempted. Task rows and journal records name a worker by its index, and a returning worker's record detects an outdated journal. A job's token keeps a submit that is repeated after any delay from running twice |
