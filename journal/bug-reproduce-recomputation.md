# `reproduce` mixed runs, dropped healthy inputs and left a held job

**Found by** a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A kept result and a recomputed input came from two runs of a random ancestor | The job had no expected digests | It has them. If a task misses its digest or is known to vary, the results that descend from it are recomputed in the same command |
| With `max_failed_tasks`, one failing sample left out every optional input | The job inherited the key, and any failure was accepted | The key is dropped. A job that was cancelled or stopped is an error |
| With `hold_on_failure`, a held job remained for a deleted directory | The job inherited the key | The key is dropped |

Never using a result below a task that runs again would be simpler, but recomputes expensive steps of deterministic pipelines.

**Cost.** A random ancestor runs twice. A repeated `reproduce` takes over no held job.

**Test.** `tests/integration/test_reproduce_recomputation.py`.

**What failed.** A tester (a model) found that any reader of a log made the first version recompute every result below the log's
producer. Now only the descendants of the log are; see [bug-only-mixes-runs.md](bug-only-mixes-runs.md).

The tester also found that a repeated `reproduce` kept a download that was made from a result which had been replaced since: only
fingerprints were compared. The download directory now has a hash of the supplied results in `.supplied`, and any difference discards
all downloads. Test: `test_repeated_reproduce_discards_the_download_of_a_replaced_result`.
