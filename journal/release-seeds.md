# The simulator's seeds for release 0.6.0

## Failing seeds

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
| `60500174 --hold --store` | Two downloads were damaged on the only worker's disk, so the scheduler gave up an intact stored copy and recomputed it | Open, and listed among the known issues before |
| `61002685 --unreachable-worker` | An attempt beyond its reservation was killed and repeated. The worker counted 58% of its disk as used, and the checker 49.8%. The difference is unexplained | Open: `simulated_overrun_is_killed_on_half_full_disk` |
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
