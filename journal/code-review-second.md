# Review of the planner, the benchmarks, the simulator and the changes for 0.2.0

## Problem

`src/plan`, `bench/` and `tests/simulation` had been read only by their authors, and every figure and every claim about
the promises rests on them. A model instance that had written none of the code read them in full, except `bench/emulator`.
It then read the changes of the others as they landed. The machine was busy throughout.

## The planner

Reading found one defect: with a disk budget of a few bytes, the search for a part count could start above its upper
limit. It is clamped now. No input that failed was found, so there is no test for it. `estimate_peak_bytes` had no caller
in the product, and `subgraph.cc` also held the storage simulation.

We suspected superlinear cost on unusual graphs, and did not find it. A throwaway program made about 60,000 random
requests on 11 shapes, with run times and sizes over 8 and 12 orders of magnitude, and every partition was valid. The table
has the CPU time of the slowest of three requests for up to 400 parts, in ms, from one run.

| Shape | About 10,000 tasks | About 100,000 tasks |
|---|--:|--:|
| Many widely read objects that are not hot | 53 | 806 |
| Ladder of width 2 | 8 | 121 |
| Preferential attachment | 183 | 2,157 |
| Butterfly (half as many tasks) | 54 | 371 |
| Wavefront | 101 | 1,053 |
| A long chain, then one wide level | 144 | 2,075 |

## The benchmarks

| Finding | Change |
|---|---|
| The documented command ran the peers without the settings that their README called fastest | `peer_tuning.py` applies them by workload |
| A TaskVine run whose worker had exited counted as a slow run | It fails, as a handoff run does |
| `max_transfer_procs` and misspelled TaskVine settings were ignored | They are errors |

Wrong guess: that the write-ahead log explained a run that was 59 kB over its disk limit. The log is off at such limits.

## The simulator

| Finding | Change |
|---|---|
| One exceeded reservation excused every later discarded attempt on that machine, even with an empty disk | Only on a disk that was over half full. The planted bug `attempt_killed_on_empty_disk` covers it |
| Small disks excused any failure of a task or a job | Only the error "the job does not fit" |
| The admission check left out the sandboxes of finished commands | They count |
| The host ignored `has_deferred_work`, and dropped a submit whose connection had closed | It does what `src/server` does |
| A connect timed out after 3 s, before the worker's own timeout | 10 s, as in `src/net` |
| Heartbeats could not overtake reports, as they now do in the server | The fault `scheduler_backlog` |
| Nothing noticed a planted bug that no longer applied | A test |

The later runs found two bugs in the product.

| Bug | Frequency | Fix |
|---|---|---|
| A connect was pending when the scheduler's machine lost power. With a lease of 2 s, the worker was declared lost before its timeout of 5 s | 3 in 40,000 seeds | The timeout is at most one lease |
| A drain ended in the tick that lost another worker, and deleted the last copy of an object that the rerun needed | 1 in 20,000 | A drain waits for unprocessed losses |

They also found two false alarms. A separate review checked both corrections of the checker.

- A job may fail after its submitter was down for a minute.
- No message shows a delete on a disconnected worker. The first correction excused every rerun of an object that had been
  released, which that review rejected: a connected holder gets the delete. The holder must have been silent since.

| Commit | Seeds | Failing |
|---|--:|--:|
| b29fbee | 100,000 | 1 |
| cff1667 | 100,000 | 0 |
| e73bf77, with small work budgets | 100,000 | 0 |
| 08edaf8 | 100,000 | 2 |
| dc131cc | 50,000 | 0 |

The three failures lost no data and gave no wrong result. All were fixed later.

| Seed | What happens | Fix |
|---|---|---|
| 165971 | A delayed upload request reopens lost uploads after the submitter has left. The job had to fail, and does so 40 s late | Only a submitter that still polls reopens one; see [simulator-bugs.md](simulator-bugs.md#a-delayed-upload-request) |
| 458460 | Two workers, and 68 s of corruption in transit to one. The healthy one is quarantined for 30 s, longer than the wait for a missing input, so a job fails for files that it has intact | The wait does not run during the first three quarantines; see [simulator-bugs.md](simulator-bugs.md#the-wrong-end-of-a-failing-transfer) |
| 426698 | Journal syncs take longer than the lease. A restarted worker is silent until its `Welcome` leaves, so it is declared lost and its outputs rerun | Between `Hello` and `Ready`, the loss timeout is at least 12 s |

## The changes for 0.2.0

The review covered the changes to `src/` from 44c0fb0 to dc131cc, apart from one move of code between files.

| Finding | Outcome |
|---|---|
| With intercepted writes (3210864), a signal whose handler lacks `SA_RESTART` failed a write to a regular file with `EINTR`. A task with a 1 ms timer delivered 49,721,086 of 50,000,000 bytes, and its job finished | Interception was removed; see [disk-limit.md](disk-limit.md) |
| A mount that a task had left would have kept its worker from ever finishing a cleanup | It is detached |
| A new fingerprint, and the margin within `--disk-limit`, change what an upgraded installation does | Both are in the changelog |

These changes by others make a check accept more. Each was compared with the code and the manual.

| Commit | Accepts | Judgement |
|---|---|---|
| 1d65835 | Reruns of the first 8 producers by name, not by log order | As strict |
| 3395a02 | A `Shutdown` in the turn in which the worker reported the replica as lost | As strict: it no longer had that copy |
| 15d5471 | Any growth of the scheduler's bytes before 1,000 jobs have ended | Stricter elsewhere. A soak needs `--require levels` |
| 46a8195 | A resume that remakes what follows a descendant of a nondeterministic task | As documented; affects only needless reruns |
| c368df4 | With `--tight-disks`, a scan over the limit while a task without a hint runs | Less strict than before, and exactly the manual's exception |
| 93cfff4 | Late deletes of reruns in a rollback; one copy if a worker's scans were destroyed | The first is intended. For the second there is no evidence either way |

## Dead code

`cppcheck --enable=unusedFunction` and a count of identifiers and protocol fields found `OUTCOME_WORKER_LOST`, one function
and two counters of the simulator, and the planner's function above. All are removed. Only tests call `set_log_level`.

## The last changes for 0.2.0

A model instance that had not written them read `e18859f` and the changes to `src/` from `05ddcaa` to `b55ec4e`. It reproduced
the first three findings. Each fix has a unit test that fails without it.

| Finding | Fix |
|---|---|
| Results of two attempts could still mix. An equivalent rerun keeps delivered results, so the journal no longer describes them, and a later rollback replaced only those that differed from the journal | Such a rollback delivers all results of the task again |
| With two unreachable holders, the receiver was always the suspect. A task that fitted only there still waited after six simulated hours | After three suspensions, a source that has served nobody since is suspected |
| An overtaken wide attempt throttled a higher priority | [priorities.md](priorities.md) |
| A worker that was excluded for up to an hour stopped the resolution of disk stalls on all others | Beyond four leases, an exclusion postpones only the job's failure |

Another instance then read these fixes, up to `0741ff0`. It found that the retraction was too eager, and that the new check of
reserved outputs ([disk-limit.md](disk-limit.md)) discarded them for an unused hint or for the put of a killed attempt. All
three are fixed; nobody else read those last 10 lines.
