# Review of the scheduler, the server, the dashboard and the clients

## Method

A model that wrote none of this code read `src/scheduler`, `src/server`, `src/dashboard`, `src/client`, `src/cli` and
`python/` against the promises, looking for what the simulator cannot reach: it uses ASCII names, well-formed messages,
a fixed set of workers and its own clients. The first five findings were reproduced by running their new tests on the
unfixed program. The others were found by reading, except where the table says otherwise.

## Fixed

| Finding | Cause | Fix | Test |
|---|---|---|---|
| After one failed task with many non-ASCII output names, the scheduler could never restart | The report's lists were cut at a byte count. Protocol Buffers serializes a string that is not UTF-8, and then refuses to parse it | The cut text is made valid | `test_explain.py` |
| A job never ended if a failure message named a file that is not UTF-8 | The worker's frame did not parse, and it was sent again after each reconnect | The field is `bytes`, and is made valid where it becomes an event | `test_explain.py` |
| `max_failed_tasks` dropped the results that were made and not collected | The job ended in the same turn | No task starts, and the job ends once they are collected | `test_task_controls.py` |
| `run` and `submit --results` waited without end if results took the space of later uploads | The collector started only after the last upload | It starts before the first | `test_collect.py` |
| `run --local` waited without end after its scheduler or last worker exited | Clients retry through any outage, and nothing restarts those processes | The launcher reports the exit, and the command fails with the log | `test_local_cluster.py` |
| A job of lower priority ran ahead. An existing test caught it after a change of placement | It filled the lookahead that a job without size samples leaves empty | The lookahead stays empty for lower priorities | `test_task_controls.py` |
| `attempts_total` could decrease, and wrap around after a restart | A retracted attempt was subtracted; Prometheus reads any decrease as a reset | It counts assignments | `scheduler_test.cc` |
| A worker that was lost during its drain was shown as `drained` | The state followed from `is_draining` | The journal records the completed drain | `scheduler_test.cc` |
| `workers`, the dashboard and `/metrics` grew with every worker that ever joined | No bound | They list 1,000 departed workers | `scheduler_test.cc` |
| A huge `--cpus` made stealing loop once per CPU, and a huge drain delay overflowed | Unchecked values | Both are bounded | `scheduler_test.cc` |
| Each snapshot copied the reports and events of up to 1,000 ended jobs on the event loop. Not timed | Ended jobs were mutable | They are immutable and shared | `scheduler_test.cc` |
| A directory that took longer than a lease to pack was packed and pushed again, up to 8 times at once | The scheduler repeats a target while no bytes arrive | A running push to the same target is not repeated | None |
| A submit that was refused and then accepted with the same token could lose its stored graph, and the scheduler could not restart | The background removal for the first raced with the store of the second | Each submit holds a reference to the stored graph | `graph_store_test.cc` |
| `--resume` mixed two runs of a nondeterministic ancestor | The manifest had no checksums of intermediates. Outdating every descendant instead would realign all samples whenever the index is rebuilt | The manifest has a digest per ancestor, which a rerun must reproduce. The scheduler checks it, so a detached job fails too. The cost for large jobs is not timed | `test_resume.py` |

The first fix for `max_failed_tasks` killed the running attempts. The simulator rejected it in 1 of 2,000 seeds, as an
attempt discarded on a healthy worker. The checker stayed as it was, and started attempts now run until the job ends.

## Not changed

| Finding | Why it stays |
|---|---|
| The scheduler keeps an entry for every worker directory that has ever joined | Task rows refer to its index, and a forgotten worker that returns would look like proof of an outdated journal |
| A job whose submitter stops uploading drops its uncollected results | Its id was never printed, and a collector that `--results` started has taken them during the 60 s |
| The end of a job, the end of the grace period and a replan each scan the job in one turn | Each happens a few times per job, and has no I/O |
| `events --offset` skips rows if more than 5,000 events arrive between pages | The offset indexes a bounded queue |

## Structure

`groups.cc` both partitioned groups and tracked who holds each part; the second is now `parts.cc`. Three copies of the
range of a task's outputs and four conversions to seconds became one each. `Hello.jobs` was sent and never read.
Metaphors in names (home, insurance, gamble, room, suspect) became technical terms. `duplicates` reported only
declarations of similar shape in these directories.
