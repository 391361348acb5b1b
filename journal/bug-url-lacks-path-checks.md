# At a results URL, a result replaced other results, the user's files or an import

**Found by:** A tester, which is a model. A resume with the result `qc/S1` removed the directory `qc/S1/`, which had other results and notes. A result
below an earlier file result left its job `collecting` for ever. An import spelled `S3://` was replaced by a result of its own job.

**Cause:** A URL had its own, shorter list of checks, and URLs were compared as text.

**Fix:** A submit applies the checks of a results directory, before it takes the URL over. It also refuses a result below any file. Schemes are
compared in lowercase, keys without repeated slashes, and `file://` imports through their links. A `file://` URL with `..` after a link is refused,
because its results went to another directory than the path names.

A directory is exported before its receipt, so an interrupted export leaves one that no manifest has. It must not count as the user's. In S3 it is
recognized by the upload token of each object, and in a file system by its intent, which now stays until the next export.

**Tests:** `tests/integration/test_results_url_paths.py`.

**Cost:** A submit after a job without a client reads its receipts twice. In S3 it lists the paths that are new, so an unchanged resume lists nothing
more. At first, a directory that a user had put in place of a recorded file result was therefore not refused there, and was lost with
`--discard-replaced`. Now a second check follows the plan, and lists the recorded files that the job rewrites: no request for an unchanged resume, and
one more listing of the outdated results otherwise (not timed). It refuses after the takeover, like the check of letter case.

**Rejected:** Listing all results before the takeover. That would double the 8 s that a resume of 100,000 results spends on listings in MinIO.
