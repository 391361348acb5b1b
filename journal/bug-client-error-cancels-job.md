# An error of the client deleted finished results and held outputs

Found by two testers, which are models. The silent submitter was a documented limit.

**How it showed.** A full `$TMPDIR` during the upload after a takeover deleted every held output, also those of
`rerun = "never"`. A collector's error during the upload, or 60 s of the submitter's silence, dropped the uncollected results.

**Cause.** The client cancelled a job that it could not submit completely, and the scheduler failed one at once.

**Fix.** All of these, and Ctrl-C, now set the journaled `submit_error`. The job is then stopped like one that has reached
`max_failed_tasks`: it fails, or is held, once its results are collected. A job that takes over inherits the held job's
directory, so that the next resume finds it even if its client failed before binding it.

Finishing the upload after a collector's error was rejected: the uncollected results may fill the space that it needs.

**Test.** `tests/integration/test_incomplete_submit.py` and `JobWithASilentSubmitterFailsOnlyOnceItsResultsAreCollected`.

**Cost.** Such a job ends as `failed` or `held` instead of `cancelled`, and keeps its result paths and its space until it is
collected or cancelled.
