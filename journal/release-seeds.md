# The simulator's seeds for release 0.6.0

## The final code

871,000 new seeds ran on the scheduler and the worker of `3da6d34f`, and 32 failed. None shows a wrong result or the loss of needed data. **The goal of 50,000 passing seeds per mode is missed**,
in the count and in the failures. The seeds shared a busy machine for 69 minutes. The later two thirds had the stricter checker of `010bf865`.

Mode *i*, in the order of this table's cells, started at the seeds 60,000,000 and 80,000,000 plus 100,000 *i*.

| `faults` | Seeds | Failed | Seeds with `--store` | Failed |
|---|--:|--:|--:|--:|
| | 37,250 | 1 | 37,250 | 1 |
| `--policy hostile` | 37,250 | 2 | 37,250 | 0 |
| `--hold` | 37,000 | 2 | 37,000 | 1 |
| `--minimal-disks` | 36,000 | 0 | 36,000 | 0 |
| `--hold --minimal-disks` | 36,000 | 3 | 36,000 | 0 |
| `--unreachable-worker` | 36,000 | 4 | 36,000 | 2 |
| `--imports --hold` | 36,000 | 1 | 36,000 | 3 |
| `--optional-outputs` | 36,000 | 0 | 36,000 | 0 |
| `--speculate` | 36,000 | 0 | 36,000 | 1 |
| `--slow-restarts` | 36,000 | 0 | 36,000 | 1 |
| `--exports` | 36,000 | 4 | | |
| `--optional-outputs --exports --hold` | 36,000 | 2 | | |
| `--speculate --optional-outputs --exports` | 36,000 | 1 | | |
| `--speculate --policy hostile --hold` | 36,000 | 3 | | |

A seed with \* was sorted by its faults and last messages, and not traced. The names are scripts in `tests/known_bugs`.

| Kind | Seeds | Cause |
|---|---|---|
| Hang | 62018443, 62014860\*, 62016075\*, 62016606\* | A result whose sibling is lost was neither exported nor spilled, because `awaits_delivery` held. [Fixed afterwards](#two-fixes-after-the-run) |
| Hang | 62123077 | A job stayed `collecting` although all its results were delivered. [Fixed afterwards](#two-fixes-after-the-run) |
| Hang | 61021107\*, 61025643\*, 81005834\*, 60826654\* | Without a store, a job's own `never` outputs fill its minimal disks, as in `simulated_never_output_blocks_job_that_fits` |
| Hang | 60805728\* | `simulated_jobs_that_fit_wait_for_each_other` |
| Failure | 62303218\*, 60205837\*, 80400222\*, 61224516\* | `simulated_jobs_that_fit_block_each_other` |
| Failure | 61710682, 62217639\* | `simulated_upload_fails_after_restart` |
| Failure | 60411103\*, 81103987\*, 61120244\* | Repeated blocks of a data port add up to the client's timeout of 30 leases, which the checker does not model |
| Repeated work | 81301402, 62122099\* | `simulated_partition_counts_as_stuck_cleanup` |
| Repeated work | 62316323\*, 82302486 | `simulated_healthy_worker_counts_as_unreachable` |
| Repeated work | 61002685 | `simulated_overrun_is_killed_on_half_full_disk` |
| Repeated work | 60500174 | Two downloads were damaged on the only worker's disk, so an intact stored copy was given up and recomputed |
| Repeated work | 81303561 | A copy that was reported in the turn of a takeover was downloaded again |
| Repeated work | 60219180\* | `--missing-input-timeout` ended while the scheduler was cut off, and an unsaved `never` task ran again although a restored disk had its output |
| Checker | 60105187, 60813146, 61319767 | A `never` task whose consumers had failed was done after its only holder was lost or unreachable. The checker still lists that holder |
| Checker | 60017803 | A task was done on two reported copies, and a restored disk's Hello removed one later in that turn |
| Checker | 61906204 | A pause delayed a drain's signal beyond the time for which the checker counts the worker as unhealthy |

## Two fixes after the run

Both concern only jobs with a results URL.

| Hang | Cause | Fix |
|---|---|---|
| 62123077 | A task failed during its rollback, so a finished check below it could never get a receipt. A job without open tasks waited for every receipt | It waits only for those that can be exported, as a stopped job already did |
| 62018443 and three more | A result that waits for its export is not spilled. But the export waited for a lost sibling, whose rerun needed that space | A result does not await its delivery while a sibling is lost |

The five seeds are now tests in `store_test.cc`, and hung without the fixes. The three modes with `--exports` then ran 50,000 seeds each, from 62,000,000, 62,100,000 and 62,200,000.
Only 62122099 and 62217639 failed, as before. The other modes were not run again.

A reviewer (a model) then ran 86 jobs in a bucket under 572 faults, without a loss or a wrong result. Two reruns on tight disks counted as needless, because `bucket_chaos.py` does not set
`has_tight_disks`. The review also found that the second fix makes `spill_replicas` quadratic in the results of one task (6.3 CPU seconds instead of 0.2 for 18,000), that the first misses the loss of an exporting worker,
and that an export opens all results of its task at once. All three are among the known issues.

## Failing seeds before the final code

Each test of a fix failed without it. A seed may pass on a later commit, which gives it a new history.

| `faults --seed` | Cause | Outcome |
|---|---|---|
| `10807497 --hold --minimal-disks` | A hang. The outputs of a `never` task were lost before their second copy. While they were awaited nothing was booked for them, so later tasks took the space of the repetition | Such outputs stay booked. `SecondCopyTest.AwaitedOutputKeepsItsSpace` |
| `20003555` | A `never` task ran again for a lost output whose only consumer had failed. A hold for reruns counted as a need | Only an open consumer or the collector counts. `FinalCommitTest.TaskIsNotRepeatedForAConsumerThatHasFailed` |
| `21600784 --speculate` | A task failed for the space that another job's attempt without an estimate had reserved | [One rule](bug-reservation-fails-upload.md) for all disks. `GuessedReservationTest` |
| `10609778 --minimal-disks` | The suspension of a receiver cancelled the download of a second copy whose completion was reported later in the same turn. Nothing relied on that copy yet | The downloads are cancelled at the end of the turn. `ReceiverSuspensionTest`, on the scheduler alone, because it needs an exact order within one turn |
| `32301885 --speculate --policy hostile --hold` | A rollback marked a rerun as stale, and dropped its backup attempt in the next record. That is harmless, but the checker allows no other change to a task with two attempts | The drop comes first. `CheckerSeedsTest.RollbackReachesARerunThatHasABackupAttempt` |
| `31002654 --unreachable-worker` | A restart took every output for lost before any worker had reported. So a `never` task whose consumers had failed was done with one copy. The fix of 20003555 had widened that from outputs that only a takeover reads | Such a task waits for the reports. `FinalCommitTest.RestartDoesNotTakeAnUnreportedOutputForLost` |
| `10107152 --store` | The checker was wrong, see below | `CheckerSeedsTest.JobSpillsResultsThatFillTheDisksBeforeItsCollectorStarts` |
| `41300472 --imports --hold --store` | A copy was reported in the turn of a takeover, after it. It was deleted with the held job and downloaded again | Open, and listed among the known issues before |
| `30803131 --hold --minimal-disks` | A takeover leaves its job the space of one disk, but both copies of a `never` output needed all but 0.2 MB of a disk each, and an adopted output had 1 MB | Open: `simulated_adopted_output_blocks_job_that_fits` |
| `10808293 --hold --minimal-disks`, `20401456 --hold`, `40800742 --hold --minimal-disks`, `41200011 --imports --hold` | Without a store, a job that fits fails beside one that keeps `never` outputs. This was known only with the hostile policy | Open: `simulated_jobs_that_fit_block_each_other` |
| `10808368` and `40802200 --hold --minimal-disks` | The same, but both jobs keep such outputs, so both wait | Open: `simulated_jobs_that_fit_wait_for_each_other` |

In the last two rows, the disks are full of outputs that cannot be recomputed. Only a refusal to admit a second such job beside the first would prevent that, and it
would serialize most jobs. It was not tried.

## The changed checks

`check_store_order` forbids a spill on a stable fleet with enough disk. A scenario sizes the disks for a job whose results are collected. In seed 10107152 the collector
started late, and the disks were 90% full, mostly of results, so the spill was right. The disks now do not count as enough while the job's collector has yet to start and its saved results
alone take over half of all disks. That accepts histories which the check used to reject.

`check_protection` demands two copies of an output if the loss of a consumer's output would make it needed. That included a consumer which had failed without a commit, and so can never
run again. After the fix of 20003555, seeds 40700042 (`--minimal-disks --store`) and 41500199 (`--optional-outputs --store`) failed for it. The check now skips an output that has no copy left,
is no pending result, and has only such consumers. While a copy exists, it demands the second as before.
