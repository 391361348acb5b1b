# Planted bugs

## Problem

A simulator that passes may simply check nothing. Each bug below is one patch in `tests/simulation/planted_bugs.toml`,
which `plant_bugs.py` applies to a scratch copy, so the production code has no switches for them. The patches replace
text and ignore whitespace, because line-based patches would not survive the edits around them.

## Results

All 48 are caught within the 3,000 seeds of CI, which itself only checks that each patch still applies. The script tries
the hostile policy first. Seeds count from 0, at 9715284.

| Bug | First failing seed | Report |
|---|---|---|
| `early_delete` | 5 | promise 3: the scheduler deletes (job=1 object=73 attempt=1), the last durable copy of a needed object |
| `evict_last_copy` | 0 | promise 3: the scheduler deletes (job=1 object=43 attempt=1), the last durable copy of a needed object |
| `reply_before_fsync` | 0 | promise 5: w0 starts (job=1 task=20 attempt=1), which the journal does not assign |
| `put_not_journaled` | 0 | promise 1: the put of output_index=0 by (job=1 task=20 attempt=1) returns before it is journaled |
| `stale_report_accepted` | 14 | digest_mismatch_count=1 |
| `revoked_attempt_commits` | 1027 | promise 1: (job=2 task=16 attempt=2) is committed with a superseded input |
| `no_revocation` | 85 | promise 1: (job=1 task=27 attempt=2) is committed with a superseded input |
| `no_rollback` | 13 | promise 1: job=1 finishes, but task=0 has no commit with consistent inputs |
| `changed_result_not_delivered` | 13 | promise 1: job=1 finishes with a missing or outdated result object=50 |
| `reassign_within_lease` | 12 | promise 5: w1 is declared lost during its lease |
| `lease_counted_from_acknowledgement` | 0 | promise 5: w0 has a lease until time_us=11007109 after a last contact at time_us=1004673 |
| `no_grace_period` | 7 | promise 5: (job=1 task=5 attempt=1) reruns although no needed output is lost |
| `attempts_not_resumed` | 7 | promise 5: (job=2 task=2 attempt=1) is discarded on the healthy worker w0 |
| `lease_before_cleanup` | 6 | promise 4: w2 renews its lease while it holds (job=1 object=8 attempt=1), which Welcome did not keep |
| `ended_job_kept_on_reconnect` | 6 | promise 4: w2 holds the directory of job=1, which ended at time_us=9631869 |
| `failed_outputs_leak` | 15 | digest_mismatch_count=2 |
| `input_checksum_ignored` | 131 | promise 3: the scheduler deletes (job=3 object=1 attempt=2), the last durable copy of a needed object |
| `one_copy_of_irreplaceable_object` | 414 | job=2 task=4 fails without a cause |
| `snapshot_omits_assignments` | 7 | promise 5: (job=2 task=2 attempt=1) is discarded on the healthy worker w0 |
| `disk_limit_ignored` | 0 | disk limit: w0 has admitted_bytes=4556033 over disk_limit_bytes=4456704 |
| `attempt_killed_on_empty_disk` | 1 | promise 5: (job=1 task=26 attempt=1) is discarded on the healthy worker w1 |
| `submit_not_idempotent` | 10 | one submit token has job=1 and job=2 |
| `optional_input_required` | 1 | job=1 task=16 fails without a cause |
| `partial_ancestor_ignored` | 1 | (job=1 task=9 attempt=1) has is_partial=true, unlike its journal record |
| `memory_step_not_sent` | 1 | (job=1 task=32 attempt=2) gets memory_bytes=1073741824 after out_of_memory_count=1 |
| `retry_delay_lost_in_restart` | 59 | (job=1 task=7 attempt=1) is retried before its delay_us=2863000 has passed |
| `cache_copy_counts_as_durable` | 3 | promise 3: the scheduler deletes (job=1 object=61 attempt=1), the last durable copy of a needed object |
| `promotion_not_awaited` | 37 | promise 3: the scheduler deletes (job=2 object=30 attempt=1), the last durable copy of a needed object |
| `cache_copy_reported_as_durable` | 23 | w2 lists (job=3 object=1 attempt=1) as durable, and it is not synced |
| `rerun_output_yields_to_cache_copy` | 1562 (default policy) | promise 3: the scheduler deletes (job=3 object=4 attempt=2), the last durable copy of a needed object |
| `speculation_too_early` | 1 | promise 5: (job=1 task=21 attempt=1) reruns although no needed output is lost |
| `speculation_causes_rollback` | 183 | promise 5: the speculative (job=2 task=2 attempt=2) uses a retry or changes an output |
| `needed_rerun_cancelled` | 50 | promise 5: (job=1 task=2 attempt=2) is discarded on the healthy worker w1 |
| `outdated_exit_report_accepted` | 70 | promise 5: w2 is declared lost during its lease |
| `queued_attempt_counts_as_lost` | 6 | a lost worker counts against job=1 task=0, which had not started |
| `admission_not_checked` | 990 | admission: job=1 fails for space, but 1 times its whole peak_bytes=6928490 fits disk_limit_bytes=6928490 |
| `admission_ignores_earlier_tasks` | 990 | admission: job=1 fails for space, but 1 times its whole peak_bytes=6928490 fits disk_limit_bytes=6928490 |
| `depth_first_order_ignored` | 967 | admission: job=1 fails for space, but 1 times its whole peak_bytes=10712 fits disk_limit_bytes=10712 |
| `rerun_discarded_for_silent_holder` | 693 | promise 5: (job=1 task=3 attempt=2) is discarded on the healthy worker w4 |
| `speculation_one_millisecond_early` | 229 | promise 5: (job=1 task=3 attempt=3) reruns although no needed output is lost |
| `speculation_after_failed_download` | 7 | promise 5: (job=1 task=13 attempt=1) reruns although no needed output is lost |
| `speculation_for_reopened_input` | 693 | promise 5: (job=1 task=3 attempt=1) reruns although no needed output is lost |
| `released_output_ends_speculation` | 183 | promise 5: the speculative (job=2 task=2 attempt=2) uses a retry or changes an output |
| `outputs_discarded_twice` | 921 | admission: the outputs of job=1 task=18 are discarded twice by one scheduler process |
| `outputs_discarded_during_last_drain` | 214 | admission: the outputs of job=1 task=8 are discarded with held_bytes=6052104 and disk_limit_bytes=6442450944 |
| `task_oversized_at_half_a_disk` | 240 | job=1 task=19 fails without a cause |
| `submit_refused_although_it_fits` | 99 | admission: a submit is refused, but its upload_bytes=15293499 fit disk_limit_bytes=97797174 |
| `redundancy_dropped_in_every_stall` | 1 | promise 3: job=1 gives up its redundant copies, but demand_bytes=54700282 fit disk_limit_bytes=6442450944 |

`reply_before_fsync` patches the simulator's model of the server, since the state machine only labels its frames. The
real server's ordering is tested on real processes.

### Added or adapted for 0.4.0

All ten are caught within 3,000 seeds at `269a22c`.

| Bug | First failing seed | Report |
|---|---|---|
| `rerun_output_yields_to_cache_copy` | 254 (`--policy=default`) | promise 3: the scheduler deletes (job=2 object=69 attempt=2), the last durable copy of a needed object |
| `redundancy_dropped_in_every_stall` | 1 (`--policy=hostile`) | promise 3: job=1 gives up its redundant copies, but demand_bytes=54700282 fit disk_limit_bytes=6442450944 |
| `saved_before_sync` | 2 (`--policy=hostile`) | promise 1: (job=1 task=2 attempt=1) counts as saved before the sync of object=2 |
| `restart_keeps_unsynced_outputs` | 543 (`--hold`) | promise 1: (job=2 task=28 attempt=1) counts as saved before the sync of object=59 |
| `takeover_ignores_inputs` | 0 (`--hold`) | promise 1: (job=2 task=28 attempt=1) is adopted with superseded bytes of object=25 |
| `takeover_keeps_descendants` | 24 (`--hold`) | promise 1: (job=5 task=6 attempt=1) is adopted with superseded bytes of object=7 |
| `held_output_deleted` | 1 (`--hold`) | promise 3: the scheduler deletes (job=2 object=26 attempt=1), the last durable copy of a needed object |
| `held_replica_not_renamed` | 2 (`--hold`) | promise 3: the scheduler deletes (job=2 object=2 attempt=1), the last durable copy of a needed object |
| `takeover_drops_all_after_refusal` | 0 (`--hold`) | job=2 task=19 has is_adopted=false, but stores no output |
| `takeover_requires_twice_the_space` | 11 (`--hold`) | job=5 adopts too few tasks: max_refused_bytes=315 and admitted_bytes=0 fit adoptable_bytes=3221217029 |

### Added for protected objects

All six are caught within 300 seeds: the first five at `68da9153`, and the last at `4aa9a4b8`.

| Bug | First failing seed | Report |
|---|---|---|
| `copies_share_a_machine` | 7 (`--policy=hostile`) | promise 3: the scheduler deletes (job=1 object=53 attempt=1) on w1, which leaves unprotected copies on the workers 0,2 |
| `copies_share_a_zone` | 53 (`--policy=hostile`) | promise 3: the scheduler deletes (job=1 object=17 attempt=1) on w1, which leaves unprotected copies on the workers 2,0 |
| `both_copies_ephemeral` | 125 (`--policy=hostile`) | promise 3: the scheduler deletes (job=1 object=91 attempt=1) on w3, which leaves unprotected copies on the workers 2,1 |
| `held_never_output_evicted` | 14 (`--hold`) | promise 3: the scheduler deletes (job=2 object=30 attempt=3) on w1, which leaves unprotected copies on the workers 0 |
| `never_commit_rolled_back` | 1 (`--policy=hostile`) | promise 3: the commit of job=1 task=18 with rerun=never is undone |
| `never_task_repeated_at_once` | 1 (`--hold`) | promise 5: (job=2 task=20 attempt=1) has rerun=never and is discarded although its worker may have the outputs |

## What was missed at first

| Bug | Seeds without a failure | Why | Change |
|---|---|---|---|
| `lease_counted_from_acknowledgement` | 3,000 | Two attempts overlap only if a delay, a partition and a long task coincide | A new check: no worker is declared lost during its lease |
| `revoked_attempt_commits` | 3,000, and 12,000 at dc5086b | The attempt must succeed while its `KillAttempt` is in transit | None. The hostile policy reaches it sooner |
| Accepting the report of an older `fetch_id` for a download in progress | 3,000 | Probably harmless in most histories, since that download completes soon afterwards | Not caught. Replaced by `stale_report_accepted`, which lists a replica that nothing downloads |
| `admission_not_checked` | 3,000 with each policy | Few seeds had many components, exact hints and one minimal disk at once | A twelfth of the seeds have many components on minimal disks |
| `lease_counted_from_acknowledgement`, again | 3,000 with each policy at 68ca8ac | Changes to the policy gave its one seed another history | A direct check: no lease ends later than one lease after the scheduler's last contact |
| `rerun_discarded_for_silent_holder`, `speculation_after_failed_download`, `released_output_ends_speculation`, `outputs_discarded_twice`, `outputs_discarded_during_last_drain` | 3,000 with each policy and the checker of 0d744d8 | Its exceptions covered them | [Narrower exceptions](scheduler-core.md#the-checkers-exceptions) |
| Refusing input files that take over half of a disk | 3,000 with each policy | Few random jobs have such files | Replaced by `submit_refused_although_it_fits`, which counts them eight times. A regression test has the exact limit |
