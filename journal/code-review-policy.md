# Review of the policy and the cost model

## Method

A model that wrote none of the code read all of `src/scheduler/policy` and `src/scheduler/model`, and most of
`core` and `api`. It looked for what the fault simulator cannot report. The core starts a task by itself once the cluster
is idle, so a task that the policy never starts still finishes there, only late.

## Findings

| Finding | Consequence in the simulator | Fix |
|---|---|---|
| A slow worker left a part to faster workers, even if the task fitted none of them | A task of 1 s waited 492 s, until another job's last task had ended | It leaves only tasks that fit a usable worker that is not slow |
| Tasks within one doubling of `memory` shared a queue, and a worker looked only at its head | 10 tasks of 30 GiB before 70 of 20 GiB, on one worker with 32 GiB and seven with 24 GiB: 19.1 s for 10 s of work | A task that exceeds some worker's memory moves to a queue that spans at most 1/16 of a doubling |
| A background partition could finish after a new serial order had replaced the job's parts | An index past the end of the parts. Found by reading, and not reproduced | The result is discarded if the plan has changed |

The first two have tests in `tests/unit/policy` that fail without the fix. One queue per exact `memory` value was
rejected without a measurement: `memory` can come from a sheet column, and each dispatch looks at the head of every queue.

Outside the scheduler, `reproduce` copied inputs with their local modes and times, and followed the links in a directory.
A script from `[files]` that ran on the worker exited with 126, and `--compare` called equal inputs different. Directories
now pass through the same archive as an upload.
