# Checking storage against recorded histories

## Problem

Imports, exports and the store had tests with one fault each, and a model in the simulator. No test on real processes combined
random faults with results at a URL. A model that had written none of that code listed the promises and wrote `tests/faults/bucket_chaos.py`.

| Promise | Check |
|---|---|
| A finished job's keys have the last committed bytes, and fit one execution | Each key is read from MinIO. It must be intact and current, agree with the other keys, and come from the last commit that `objects` showed or from a later successful attempt |
| A paused, cut-off or superseded export replaces nothing | The keys are read again after all faults, and after the jobs of a second cluster on the same URLs have ended |
| An outage uses no retry | No task has a spare retry, and every failed job needs a cause |
| The prefix and the incomplete uploads are gone after 30 s | Both are listed from each job's end until they are empty. Time without a scheduler, a worker or the storage does not count |
| A resume runs nothing | It has no attempt, and exports no byte |
| On a stable fleet, no intermediate reaches the store | The proxy sees no write there except the submit's probe |

The task logs do not show whether an attempt without consumers has committed, so this checker, unlike the [other one](history-checker.md), polls the scheduler.

## What it found

No key had wrong bytes. But 3 of the first 14 runs with faults left incomplete uploads after 30 s, in two ways.

| Upload | Cause | Fix |
|---|---|---|
| Of a result, after a cancel | It had started before its intent, and only a later export of the key looked for it | The marker now precedes the uploads and has their paths, which costs no request. The cleanup and the next submit abort the uploads to those paths unless the export has a receipt |
| Of a backup in `replaced/` | No record named it, so a lost reply or a killed worker left it for ever | The intent is written again with the paths of the backups, and a copy ends by listing its key's uploads. That is one request per replacing task and one per backup |

Rewriting the intent for each backup was rejected, because it is quadratic in the files of a directory. A marker for each upload, as in the
store, would cost two requests per file. The cleanup makes a second pass after 5 s, for a request that was in flight at the cancel.

An upload still remains until the next submit if its worker died before the intent and the job finishes without that key,
or if the request that starts it takes effect after the second pass. Both are in `tests/known_bugs`.

After the fixes, one run of over 30 left such an upload in a finished job (`--seed 304 --duration 25 --outages storage --targets workers
--gap-seconds 1 --job-count 4 --latency 0.4`). The request that started it arrived after the successor's listing, from a worker that had been
paused, and no abort followed. A finished job gets no cleanup of its results URL. Ordering one whenever an export was cancelled would cover this case.

A later run of `--seed 2 --hold-rate 0.5 --rival-rate 1` left the five uploads of one export. Its worker had been paused for 13 s, during which another cluster's submit
removed the markers. The logs fit this order, although no request log confirms it: the worker continued, started the uploads, and cancelled the export for its lapsed
lease before their ids arrived. An export that is interrupted in that step now writes its marker again, so the repeated cleanup and the next submit find those paths.

## Objects that SeaweedFS cannot read

With 16 servers side by side, the race of three exports failed in 7 of 32 runs on SeaweedFS: the backup of the occupant got HTTP status 500 until the retries ended.
Its log showed that the occupant's chunks were gone, presumably because an abort had raced with the completion of the same upload. The first guess, a collision at the
backup's URL, was wrong: a second copy failed too. Such an occupant is this job's own superseded result, and one with a receipt never got a backup. So an intent now
records the token of each upload, and an occupant with the token of an aborted export of the same job gets none either.
Under the same load, 48 of 48 runs then passed.
