# Held jobs

A germline pipeline with a typo in its duplicate-marking step ran 278 of 279 tasks again after the correction, because a failed
job deletes everything. `hold_on_failure` keeps the outputs. The question was how little machinery can hand them to another job
without weakening a promise.

## What a held job is

| Option | Verdict |
|---|---|
| Failed tasks keep their references | Rejected. The outputs would be booked, so a job that fits could fail, and a lost one would be recomputed for nobody |
| An ended job with a list of replicas | Rejected. Every table of a worker assumes a live job, so eviction, drains and the handshake would each need a second path |
| A live job without open tasks, whose kept outputs are unreferenced and merely not collected | Chosen. Giving way for space, restarts, failovers and the absence of reruns all follow from existing code |

## How the outputs change hands

| Option | Verdict |
|---|---|
| The client marks the tasks as skipped, as for kept results | Rejected. A skipped task has no inputs, so an output that is lost after the takeover could not be recomputed |
| The job keeps its number and gets a new graph | Rejected. Object indexes change with the graph, so the replicas need new names anyway |
| The scheduler translates ids, and the files stay in the old directory | Rejected. Every message would need it, and the old job's directory would outlive that job |
| The new job copies the rows of unchanged tasks, and the workers rename their files | Chosen. An adopted task is an ordinary commit, so recovery and rollback already keep two attempts apart |

A message of its own for the rename would still need the handshake for workers that are away, or for a crash after the journal
record. So the takeover closes its holders' connections, and only the handshake renames. That interrupts the downloads of other
jobs on those workers once.

Results needed one more step. `align` may deliver `stats` beside a BAM file that is no result. The delivered file is deleted from
the worker, so the new job would have rerun `align` to deliver it again. The client therefore sends the checksums of the results
that it has, and a task that is adopted with those bytes counts as delivered.

## What the first version got wrong

| Found by | Fault | Fix |
|---|---|---|
| 1 of 3,000 seeds | A `rerun = "never"` task was adopted without its output, which only a rollback then needed | It is adopted only with two copies of all that its open component may need |
| 10 of 86 hostile seeds | The policy evicted held outputs from nearly empty disks | The core refuses that below half of a disk |
| 1 of 6,000 seeds | The close waits for a slow journal, so healthy holders counted as silent and other jobs' tasks reran | They get the timeout of a handshake |
| 9 of 6,000 seeds | The hold counted outputs as saved that were still being synced | They are discarded |
| Reading a trace | Cache copies were dropped, so a reference would have been broadcast again | They are renamed too |
| 24 chains of 20 MB on real processes | The first worker to reconnect claimed every task: 267, 267 and 305 of 458 MiB moved, on 3 workers | No task is ready until the holders are back. Then 0 B moved in two runs on 4 workers. With a gather at the end 153 MiB moved, and 114 MiB in a fresh run |

In 2 of 20,000 seeds the new job failed for space although a fresh one would have fitted, because the adopted outputs were out of
its serial order. Deleting them after the takeover would break promise 3, so the promise at first covered only the remaining
tasks. Now the outputs pass admission before they are adopted. With the full promise, 30,000 seeds pass.

The variant-calling example with a typo in `merge` and then one in `call` ran no alignment twice, and its results were identical to
those of a fresh run.

A job of 10,000 finished tasks with 50,000 small outputs on two workers resumed and finished in 8.7 s on a busy machine, in one run.
Little of that is the scheduler's. In one run of its state machine with all 50,000 on one worker, the turn of the takeover took 83 ms,
that of the handshake 174 ms, and the next 39 ms. So the takeover stays one turn.
A worker starts no task while it renames, and its running tasks pause if that takes longer than a lease.

## An irreplaceable output that loses a holder

No ["Holds" run](fault-runs.md#runs-for-040) passed. A held job made no new second copy and the takeover required two, so one lost
worker cost an output with `rerun = "never"`. Now one replica on a responsive worker suffices. An irreplaceable object that is kept
for a takeover also gets a new copy, in free space only, because any eviction may take it.

Restoring an evicted copy takes the space that the eviction has freed, so an eviction marks the object. Two versions of that mark
were wrong, although 3,000 seeds passed with the first:

| Mark | Hangs in 15,000 `--hold` seeds from 11000000 | Cause |
|---|--:|---|
| Neither referenced nor held, and fewer than two replicas remain | 5 | A mirroring job evicts objects that it still holds for reruns |
| Unreferenced, and fewer than two replicas remain | 1 of those | Replication counts only durable copies on workers that stay. Only seed 11012799 covers this |
| Unreferenced, and fewer than two safe durable copies remain (chosen) | 0 | |

| "Holds" seed | Commit | Jobs finished / cancelled / failed / held | Attempts | Violations |
|---|---|--:|--:|---|
| 5101 | `48e96da` | 196 / 37 / 18 / 32 | 4,642 | 0 |
| 5104 | `48e96da` | 186 / 42 / 21 / 32 | 4,406 | 0 |
| 5101, 5104 | `96abba3` | | | No verdict. At a load average of 270, a restarted worker could not bind its data port in each |
| 5101 | `96abba3` | 235 / 40 / 26 / 37 | 5,527 | 0 |
| 5104 | `96abba3` | 218 / 49 / 23 / 38 | 5,191 | **2 `needless_rerun`**, in one job |

**Open.** Those two concern no irreplaceable output. A held output was lost, and its producer's rerun read a current result. The new
job had adopted that result's task instead of listing it as an upload, so it reran that task and one ancestor. By the history and the
code, the client did not skip the task because an ancestor had changed its outputs in a rollback of the held job. `check_resume.py` allows
such a run, but `check_hold.py` counts every current result as available. The results were right. Neither the product nor the check has changed.

The aborted runs led to a fix: a worker now waits up to 5 s for its port. A child of the killed worker that had not reached `exec`
probably still had the socket.
