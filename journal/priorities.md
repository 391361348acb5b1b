# Priorities on the worker

## Problem

`test_higher_priority_runs_first` failed in CI under TSan: one worker with one CPU ran jobs in the order 223233111, where
222333111 was expected. With 12 copies of the test on 4 busy cores, the release build failed 23 of 200 runs.

The scheduler had assigned in the right order, and I had assumed that this was enough. But a worker prepares sandboxes on
several threads and starts whichever is ready, and it did not know the priorities. For the same reason, an attempt of a
high priority waited behind all that were queued ahead, and those may turn out to be long.

## Options

| Option | Result |
|---|---|
| Start strictly in the order of assignment | Not built. A slot would idle while a large input is verified, and a later job would still wait behind the queue |
| Queue nothing of a lower priority while a higher one has attempts on the worker | Not built. It does not help a job that arrives later |
| **`Assign` carries the priority** | Chosen: 0 failures in 200 runs of the unchanged test |

The worker sorts its queue by priority. An attempt in preparation holds a slot against lower priorities only, so jobs of
equal priority behave as before. An attempt that waits for a download holds none.

## What the first version broke

A queued attempt with `cpus = 16` and a low priority never started while short tasks overtook it, but its slots filled the
worker's window. So 400 tasks of the higher priority took 21.5 s instead of 5.8 s (two runs each). Assigning a task now retracts
queued attempts of a lower priority that need several slots, which gave 5.5 s (one run). Doing so even with free slots then
restarted the preparation of such an attempt at every assignment (19.7 s instead of 1.3 s, one run each). Reviews found both.
