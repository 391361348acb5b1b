# Planted bugs

## Problem

A simulator that passes may simply check nothing. Each bug below is one patch in `tests/simulation/planted_bugs.toml`,
which `plant_bugs.py` applies to a scratch copy, so the production code has no switches for them. The patches replace
text and ignore whitespace, because line-based patches would not survive the edits around them.

## Results

All 38 are caught within the 3,000 seeds of CI, which itself only checks that each patch still applies. The script tries
the hostile policy first. Seeds count from 0, at 28b0b5c, and for `admission_not_checked` at d699870.

| Bug | First failing seed | Report |
|---|---|---|
| `early_delete` | 5 | promise 3: the scheduler deletes (job=1 object=73 attempt=1), the last durable copy of a needed object |
| `evict_last_copy` | 0 | promise 3: the scheduler deletes (job=1 object=8 attempt=3), the last durable copy of a needed object |
| `reply_before_fsync` | 0 | job=1 is in use before its journal record is durable |
| `put_not_journaled` | 0 | promise 1: the put of output_index=0 by (job=1 task=1 attempt=1) returns before it is journaled |
| `stale_report_accepted` | 6 | digest_mismatch_count=1 |
| `revoked_attempt_commits` | 1027 | promise 1: (job=2 task=7 attempt=2) is committed with a superseded input |
| `no_revocation` | 85 | promise 1: (job=1 task=27 attempt=2) is committed with a superseded input |
| `no_rollback` | 13 | promise 1: job=1 finishes, but task=0 has no commit with consistent inputs |
| `changed_result_not_delivered` | 13 | promise 1: job=1 finishes with a missing or outdated result object=50 |
| `reassign_within_lease` | 12 | promise 5: w1 is declared lost during its lease |
| `lease_counted_from_acknowledgement` | 239 (default policy) | promise 5: w2 is declared lost during its lease |
| `no_grace_period` | 19 | promise 5: (job=1 task=4 attempt=1) reruns although no needed output is lost |
| `attempts_not_resumed` | 7 | promise 5: (job=2 task=2 attempt=1) is discarded on the healthy worker w1 |
| `lease_before_cleanup` | 6 | promise 4: w2 renews its lease while it holds (job=1 object=8 attempt=1), which Welcome did not keep |
| `ended_job_kept_on_reconnect` | 6 | promise 4: w2 holds the directory of job=1, which ended at time_us=10028814 |
| `failed_outputs_leak` | 15 | digest_mismatch_count=2 |
| `input_checksum_ignored` | 233 | promise 3: the scheduler deletes (job=1 object=0 attempt=2), the last durable copy of a needed object |
| `one_copy_of_irreplaceable_object` | 1524 | job=2 task=8 fails without a cause |
| `snapshot_omits_assignments` | 20 | promise 5: (job=1 task=2 attempt=1) is discarded on the healthy worker w3 |
| `disk_limit_ignored` | 8 | disk limit: w0 has admitted_bytes=74127731 over disk_limit_bytes=71627607 |
| `attempt_killed_on_empty_disk` | 5 | promise 5: (job=1 task=31 attempt=1) is discarded on the healthy worker w1 |
| `submit_not_idempotent` | 10 | one submit token has job=1 and job=2 |
| `optional_input_required` | 1 | job=1 task=16 fails without a cause |
| `partial_ancestor_ignored` | 1 | (job=1 task=9 attempt=1) has is_partial=true, unlike its journal record |
| `memory_step_not_sent` | 1 | (job=1 task=32 attempt=2) gets memory_bytes=1073741824 after out_of_memory_count=1 |
| `retry_delay_lost_in_restart` | 59 | (job=1 task=7 attempt=1) is retried before its delay_us=2863000 has passed |
| `cache_copy_counts_as_durable` | 3 | promise 3: the scheduler deletes (job=1 object=61 attempt=1), the last durable copy of a needed object |
| `promotion_not_awaited` | 42 | promise 3: the scheduler deletes (job=1 object=3 attempt=1), the last durable copy of a needed object |
| `cache_copy_reported_as_durable` | 6 | w2 lists (job=1 object=8 attempt=1) as durable, and it is not synced |
| `rerun_output_yields_to_cache_copy` | 1562 (default policy) | promise 3: the scheduler deletes (job=3 object=4 attempt=2), the last durable copy of a needed object |
| `speculation_too_early` | 1 | promise 5: (job=1 task=21 attempt=1) reruns although no needed output is lost |
| `speculation_causes_rollback` | 205 | promise 5: the speculative (job=1 task=12 attempt=2) uses a retry or changes an output |
| `needed_rerun_cancelled` | 453 | promise 5: (job=2 task=3 attempt=2) is discarded on the healthy worker w3 |
| `outdated_exit_report_accepted` | 70 | promise 5: w2 is declared lost during its lease |
| `queued_attempt_counts_as_lost` | 6 | a lost worker counts against job=1 task=0, which had not started |
| `admission_not_checked` | 990 | admission: job=1 fails for space, but 1 times its whole peak_bytes=6928490 fits disk_limit_bytes=6928490 |
| `admission_ignores_earlier_tasks` | 967 (default policy) | admission: job=1 fails for space, but 1 times its whole peak_bytes=10712 fits disk_limit_bytes=10712 |
| `depth_first_order_ignored` | 967 | admission: job=1 fails for space, but 1 times its whole peak_bytes=10712 fits disk_limit_bytes=10712 |

`reply_before_fsync` patches the simulator's model of the server, since the state machine only labels its frames. The
real server's ordering is tested on real processes.

## What was missed at first

| Bug | Seeds without a failure | Why | Change |
|---|---|---|---|
| `lease_counted_from_acknowledgement` | 3,000 | Two attempts overlap only if a delay, a partition and a long task coincide | A new check: no worker is declared lost during its lease |
| `revoked_attempt_commits` | 3,000, and 12,000 at dc5086b | The attempt must succeed while its `KillAttempt` is in transit | None. The hostile policy reaches it sooner |
| Accepting the report of an older `fetch_id` for a download in progress | 3,000 | Probably harmless in most histories, since that download completes soon afterwards | Not caught. Replaced by `stale_report_accepted`, which lists a replica that nothing downloads |
| `admission_not_checked` | 3,000 with each policy | Few seeds had many components, exact hints and one minimal disk at once | A twelfth of the seeds have many components on minimal disks |
