# Review of the changed checks and of the record layer, for 0.4.0

A model that wrote none of the code reviewed every modified or deleted test and checker from `551c1ee` to `38876c2`, and the
TLS record layer. It read the differences, and ran the earlier form of a check where the table gives a result.

## Restored

| Check | How it was weaker |
|---|---|
| The late-worker and older-journal tests (`804f55c`) | With a lease of 10 minutes, the outage of 6 s no longer exceeded the lease, and the new unit test has no outage. Both pass with 3 s again. A stall of the machine can fail them |
| Promise 5 in the simulator (`f5117b7`) | A worker could start any attempt of a held job. Now only the last one that the journal has |
| Daemons (`85a9bfe`) | The cases `subshell`, `monitor`, `reading` and `piped-loop` were dropped, and so was the stuck `put` in an overlay |

## Still weaker

| Check | Judgement |
|---|---|
| `WorkersWithHalfTheLinkRateReceiveLess` (`f6c7cce`) | It has an easier workload. On the earlier one, the slow workers receive 785 and 673 MB against a limit of 600 MB. They also send 914 and 932 MB, which takes 18.6 of the job's 19.2 s, so their downloads do not bound it. No test covers a slow link that carries both directions |
| "A job that fits finishes" after a takeover (`f5117b7`) | Only the remaining tasks count, as after a loss. The full promise [fails in 2 of 20,000 seeds](held-jobs.md), so this narrows the product's promise |
| The progress timeouts (`804f55c`) | Two jobs no longer have to end within 90 s. A hang still fails, and speed belongs in the benchmarks |
| `ac472c8`, narrowed by `09cb5ca` | A delete is still exempt if the same frame fetches that replica again after its reported loss. It then concerns the download |
| `1acd8e2` | Unchanged: below a disk limit of 32 MiB, [an excess](history-checker.md) is accepted |

## As strict, stricter or intended

| Change | Judgement |
|---|---|
| `68ca8ac` | Restored by `09cb5ca`: on minimal disks, `disks_full` no longer excuses the loss of an irreplaceable object |
| `ccfe589` | Restored by `cd70abc`: every sample is judged, and a test plants a leak between two leaders |
| `e3487ff` | Restored: 40 seeds, with more kinds of faults and several backups per member |
| The 5 s window of the group simulation | New, and measured from the last answered request. A forced election restarts it, and it is suspended while statuses are delayed, so only a scenario test and a unit test cover stale statuses. The recovery check is unchanged |
| Holds in the history checker | Intended. A failure is justified only for a held job whose task has used its retries. The cleanup after a `cancel` of a held job is judged only from its deadline |
| Frames after a closed connection | The checker forgets only the frames from the first unacknowledged heartbeat on, in the turn that closes the connection. 1,500 seeds with `--hold` also pass without that |
| A worker's start counts as a sync | True of the real store, which syncs its replicas at the start. Corrupt files do not count, and the check itself is new |
| `ReleasesHoldsOfLargeComponentOverSeveralTurns` | The same assertions. The earlier form stops at 288 of 301 tasks, because the fixture never finishes a download |
| Regression seeds | No test depends on one seed's history. Two thirds of the random seeds now report outputs early, so the seeds that the journal names replay only at their commits |
| The `clairvoyant` policy, memory lists, inherited variables, `TMPDIR`, the idle timer and its `periodic` daemon | They follow changes of the product |

## The record layer

Nonces, sequence numbers, key derivation, padding and key updates agree with RFC 8446. Plaintext is committed only after its tag
is verified, and a later record cannot be read after an error, because the connection closes.

- **Fixed:** a record could have up to 65,535 bytes, where section 5.2 requires an error. A damaged length made the receiver wait
  for bytes that might never come. It is now refused at the header.
- **Fixed:** the test of the sender's key update also passed without a key update. It now counts the bytes.
- **Left:** the layer sends no alert after the handshake, and treats `close_notify` and a requested or fragmented key update as
  errors. No version of handoff sends those.

## Later commits, and the holds' exemptions

A second model that wrote none of the code read the tests' differences from `38876c2` to `f192883`, and the checker changes of
`1429cc7` and `b22d737` in `journal_checks.cc` and `promise_checker.cc`. It ran nothing.

| Change | Judgement |
|---|---|
| `e763b8d` and the other seven commits | As strict or stricter. The error message of the new `stuck-overlay` task is unchecked |
| `1429cc7` | Weaker for holds. In the turn of a hold, closed attempts, cancelled tasks and abandoned results need no cause. A held job's last attempt may start in any task state. An adopted commit skips `check_commit`, and only has to match the predecessor's contents |
| `b22d737` | Weaker in the turn of a hold: a task that returns from saving to pending skips `check_end_of_sync` |

Jobs that are neither held nor take over a held one are checked as before.

## Exemptions removed since

| Check | Now |
|---|---|
| `1acd8e2` | No scan may exceed a disk limit; see [disk-limit.md](disk-limit.md) |
| `ac472c8`, `09cb5ca` | Every delete of a complete replica is judged, and a fetch of a listed replica needs a reported loss |
| `f5117b7` | A job that fits must also finish after a takeover. In exchange, a takeover may adopt fewer tasks if their outputs may not fit |
| `1429cc7`, `b22d737` | Records before the hold's event need their usual causes, and those after it must be the hold's exact transitions. An adopted commit needs a success, current inputs, and a sync of each output that was needed |

## Restored afterwards

The two jobs of `804f55c` have [a total timeout](intermittent-tests.md#stalls-of-the-whole-machine) again, which excludes waits
for a CPU. In the group simulation, delayed statuses excuse only the pair of members that they affect. A forced election still
restarts the 5 s.

## The product code

A model that wrote none of it read the added lines of `src/` from `551c1ee` to `c1f942d`, except the dashboard's page, beside the
style guide. It found no bug that loses data or gives a wrong result, and reproduced none of these findings. A count of the uses of
each name in the headers found no dead code; only tests call `set_log_level`.

| Finding | At the review |
|---|---|
| A fast worker near its time limit and a slow one can each refuse a task in favour of the other | Open |
| An empty placement problem makes the next plan due at once, without regard to the planner's credit | Open |
| The dashboard shows a task as failed that a hold cancelled during its `retry_delay` | Fixed since |
| Each snapshot copies the list of all removed jobs on the event loop | Fixed since |
| The CPU cost of a byte is derived from the whole machine's load, also for a worker that has a part of it | Open |
| Private names (`is_precious`, `get_spare_bytes`, `count_income`) and comments such as "as is the next", mostly in the policy | Four comments corrected; the rest open |

## The last changes for 0.4.0

A further model that wrote none of the code read the tests' differences from `64953db` to `8cb4636`. It reverted no fix.

| Commit | Judgement |
|---|---|
| `d16c9c2` | Stricter. It restores `1acd8e2`: any scan over a limit is a violation. Only a quarter of the simulator's seeds use the new reservation of a whole disk |
| `e26d310` | Stricter. It restores `ac472c8`: every delete of a complete replica is judged |
| `e1cb51c` | It restores `f5117b7`, `1429cc7` and `b22d737`. **Weaker** in one check: if `may_lack_space_for_takeover` holds, a takeover may adopt any subset, even none. One scenario requires at least one task |
| `9d2d811` | More seeds and scenarios. Fixed scenarios default to `min_shared_disk_bytes = 0`, which is not the product's default |
| `8da1aa0` | It removes a test of `9d2d811` that passed without its fix, and adds no replacement |
| `0b137db` | It restores the total bound that `804f55c` removed, except that waits for a CPU do not count. On a busy machine that is weaker than 90 s |
| `8a6293e`, `29e86f9` | Stricter |
| `4b42ca2` | Intended: a gathered `./a.fq` is now accepted, and the test asserts its path |
| `9f9d61f`, `548a0be`, `c1f942d`, `b2d0ea4`, `4ea8b19` | As strict, with new cases. The changed set-up and planted bug follow the product |
| `0f9531e`, `f68881d`, `9694459` | They only add lines |

`f6c7cce` is **not restored**: `WorkersWithHalfTheLinkRateReceiveLess` keeps its easier workload, with a limit of 685 MB.

### The takeover check, restored

`may_lack_space_for_takeover` excused every omission in a job, and so did a single task with `rerun = "never"`. Now a reusable task
whose producers are adopted may be omitted only if it has `rerun = "never"` itself, or if it has a stored output. The largest such
output must not fit beside the adopted ones. That bound uses the job's hints instead of all of its outputs, counts the held job
once, and without faults covers all disks.

It cannot require that of each omitted task. A task that runs anew reopens its ancestors and moves the front of the serial order,
so a later pass can drop an output for whose sake a smaller one was refused. One term is larger than before: a job with both hinted
and unhinted tasks now keeps its hinted need free, where the check allowed half of a disk. `--hold` 3001392 failed without that.
The author of this change also changed that rule in the product, and no other model has reviewed it.

Fixed scenarios now use the default `min_shared_disk_bytes`. The three with unhinted tasks on small disks also run with 0.

## The changes after `0a5ae17`

Two further models that wrote none of the product read every change to a test, checker or scenario. The first read up to `8acc8a3`,
and wrote `d632799`. The second read the rest, and `b92bb02`, `269a22c` and `e39b219` again. Fixes were reverted only where the
table says so.

| Commit | Judgement |
|---|---|
| `269a22c` | Stricter, **except for jobs with partial hints**. On `--hold` seeds from 7000000 (20,000 requested, stopped after 280 s), only the old check rejects 7001848, 7003828, 7008696 and 7010077. The two that were read have partial hints, so they follow the product's new rule in `b92bb02`. A task with `rerun = "never"` may still be omitted without evidence of a lost copy |
| `b92bb02` | As strict. Random seeds keep their options, and `simulation_test` and `policy_test` also pass with the former `min_shared_disk_bytes = 0` |
| `e39b219` | It only adds tests, and [replaces the original link rate test in part](#the-test-of-per-worker-link-rates) |
| `d632799` | The old check was wrong: it took a replica that appeared 55 s after the job's end for a healthy holder, because the interval in which it looked for faults was reversed. On the history of seed 5101, the new check drops that alarm and keeps the three true ones. Its test fails with the change reverted |
| `8d7d399` | As strict. `read_tree` returns the same files, and now also those below a top-level symbolic link to a directory |
| `7918507` | It only adds a test, which fails with the fix reverted. Its `consistent` case skips the history checker. **The fix gave a wrong result**; see below |
| `c0d470a`, `9a633f4` | They only add tests, which fail with their fixes reverted. `c0d470a` also exempts an unconfirmed download from the scheduler's assertion of promise 3; the simulator's check is unchanged |
| `a904ba1` | Written by the second model, and **not yet read by another**. The takeover check now accepts an adopted task's rerun after a loss in the new job, by the rule for other reruns. It drops five false alarms of seed 5101, and keeps the five true ones of both histories. Its test fails with the change reverted, and requires a violation once the loss is removed from the log |
| `51e7ed9`, `5945405`, `d789570`, `549848a`, `234790a`, `8235570` | They only add tests |
| `d8fc757`, `8acc8a3` | They rename a counter and a planted bug |

### The test of per-worker link rates

The original `WorkersWithHalfTheLinkRateReceiveLess` limited the bytes that two slow workers receive to 600 MB. To see what each
test detects, the model was changed to give all workers the typical rate. Bold figures fail their test.

| Test | Limit | Unchanged | Without per-worker rates |
|---|---|---|---|
| The original, on 0.3.0 | 600 MB | 247 and 353 MB, in 20.6 s | **673** and 561 MB, in 19.5 s |
| `ProducersWithHalfTheLinkRateDoNotSetTail`: the original workload, on `9a633f4` | 19.5 s | 18.8 s, with 785 MB each | The same |
| `WorkersWithHalfTheLinkRateReceiveLess`: the easier workload | 685 MB | 640 and 512 MB | 640 MB each |
| `PlansUseEachWorkersLinkRate`: that workload at a third of the rate | 15.7 s | 14.9 s | **16.2 s** |

So the mutation is detected again, but only at a third of the rate. Neither test at half the rate detects it, and the original limit
would still fail. `e39b219` is right that this limit was no measure of speed: 0.3.0 met it with the slower of its two runs. If only
`get_link_rate` is mutated, and plans keep each worker's achieved traffic, all of `policy_test` passes.

### The product's changes

The first model found no bug in `0a5ae17..549848a`. It noted that `is_retained_for_mirror` walks an object's ancestors, which
`lookup_count` does not count. The second read `549848a..8235570`, and found one.

**`7918507` could mix the results of two executions, with exit code 0.** It let a takeover adopt the consumers of a
`rerun = "equivalent"` result whose bytes differ from the held job's, provided that the held job had delivered that result. But another
job may have replaced the result since, along with a nondeterministic ancestor, for example by `run --only`. The adopted consumers then
derive from the old ancestor, and the kept results from the new one. A test without any fault shows this on `9a633f4`, and passes on a
build from before `7918507`. No random load finds it, because `load.py` runs no other job between a hold and its takeover.
`f226da8`, the reviewer's patch, fixes it: the client outdates the consumers of such a result unless the held job delivered or kept it.

The author of `7918507` read `d632799` and `a904ba1`, which another model wrote. Each excuses a rerun only by a rule that already applies to
other reruns, and has a test in which the check still fails without the loss. `a904ba1` does accept more than before: an adopted task's rerun
for a lost descendant.
