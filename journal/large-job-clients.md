# The clients of a job with 2 million tasks

## Problem

Measured on prototypes of 0.5.0: a submit took 36 s and 2.3 GiB, `usage` 31 s, and the first page of `objects` had 55 MB. With 20 ms
per metadata call, the collector needed 25 s for 400 results. The goals were a third of the submit's time and memory, and 1 s for `usage`.

The job has 19 million objects and 34 million inputs. As JSON Lines it has 1.3 GB, and its graph 790 MB; as TOML the graph has 260 MB. All
figures are from 32 shared cores at a load average of 55 to 150, so memory and counts can be compared, CPU times roughly, and wall times not at all.

## The submit

The client must hold the graph and its indexes, 1.1 GiB, so a third of the memory needs another stored format. For the time, the
scheduler alone allocates 3 GB, at 0.7 s per GB or more: half of its CPU time goes to zeroing pages.

| Change | Gain by itself |
|---|---|
| Read JSON Lines in chunks, resolve inputs of earlier lines at once, and free the text | `validate`: 2,369 to 1,367 MiB. The main thread's CPU time only fell from 10.7 to 9.7 s |
| Match the inputs of a large TOML array on eight threads | The main thread's CPU time fell from 13.7 to 6.7 s. That of all threads rose from 14 to 27 s, before the next row |
| Collect a task's inputs apart from `GraphData` | Appending each one invalidated the cache lines that the matching threads read, for 1.3 s of the main thread |
| Send the graph and hash its definition in parts | By calculation, 750 MiB for a submit, and 1.5 GiB for the digest, which the event loop also computes on request |
| Decode the arrays on four threads, and allocate the job's tables beside the planner | Not measured apart |
| Python: test a whole list for ASCII strings at once | 79 and 76 µs per task, against 24 and 23. The files are equal |

Release 0.5.0 and the result alternated three times, each with a scheduler of its own:

| Job | 0.5.0 | Now | Client's memory | Scheduler's memory |
|---|---|---|---|---|
| JSON Lines | 36, 55, 43 s | 54, 52, 50 s | 2,335 to 1,350 MiB | 3,150 or 3,870 to 2,470 MiB |
| TOML | 69, 35, 95 s | 35, 40, 29 s | 860 to 855 MiB | 2,205 to 1,990 MiB |

**Both goals are missed**, and the time of JSON Lines shows no gain. In those runs it resolved eight chunks at a time, and waited for the slowest
thread 160 times. With 64 chunks, `validate` took 33 s beside 37 s for both earlier forms. The main thread still copies every command, inserts every name and computes
every fingerprint. The stored graphs of three jobs, one with shuffled lines, equal those of the earlier compiler byte for byte.

An array with bindings is matched on one thread, because bindings add strings, whose order is part of the definition's digest.
The compiler no longer reads a large file twice to find an overlong line, and so holds up to 256 MiB of one before it refuses it.

## Listings

The wrong guess was that `usage` was slow to compute. An idle scheduler answered in 1.9 s, in 200 pages, and on a saturated one each page waits for a turn. The
scheduler now sums up to 2 million tasks per page, which took 0.29 s on a saturated one. Keeping the sums up to date was not tried, because a rerun can lower a maximum.
Integer sums changed the last digits of the totals of stored jobs, so the sums are still of doubles. `usage --json` still fetches and holds every task.

The 55 MB were padding: the reference had 4,000 holders, and each row of the table got its width. A cell now lists ten, and the page has 0.2 MB.

## The collector

`bench/measure_slow_collector.py` delays system calls with strace. One thread made all calls of a batch in turn. Now up to 32 share each step.

| 400 results, 20 ms for each of | Before | Now |
|---|---|---|
| `mkdir`, `rename` and `utimensat` | 25.4 s | 2.5, 2.6 s |
| All calls with a path, and syncs | 125 s | 19, 20 s |
| None, with 3,000 results | 1.6, 1.5, 2.1, 2.8 s | 2.3, 2.6, 2.9, 2.0 s |

A local disk may pay for the threads. Linux serializes renames between directories within one file system, which strace's delay does not
show, so on a real network file system one call per result may remain in turn. None was tested.
