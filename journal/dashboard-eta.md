# The dashboard's ETA

In 0.2.0 an array's ETA rose during each wave of long tasks, and a job had none.

The ETA is now the remaining task time over the mean number of assigned tasks. The time that running tasks have spent
counts as done, so the estimate falls between two waves too. On four synthetic schedules, from 4 slots with 60 s tasks to
400 slots with 1 h tasks, it stays within 5% of the makespan of the true remaining time.

The first version divided each array's work by that array's own concurrency. The tests had one running array and passed. A
screenshot of a joint campaign on 400 emulated workers then showed 18 min for `call` in a job with 2 min: `call` had hardly
started, and would get the slots of `align` and `merge` later. An array's ETA is now at most the job's. Both are therefore
too low for an array that `max_concurrent` limits, until the other arrays have ended and the mean has followed.
