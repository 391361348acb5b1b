# Planted bugs

## Problem

A simulator that passes may simply check nothing. Each bug below is one patch in `tests/simulation/planted_bugs.toml`,
which `plant_bugs.py` applies to a scratch copy, so the production code has no switches for them. The patches replace
text and ignore whitespace, because line-based patches would not survive the edits around them.

## Results

All 22 are caught. Seeds count from 0, at db49a41. Two need more than the 3,000 seeds of CI, which only checks that each
patch still applies. `lease_counted_from_acknowledgement` failed at seed 42 while acknowledgements waited for the journal.

| Bug | First failing seed | Report |
|---|---|---|
| `early_delete` | 0 | promise 5: (job=1 task=3 attempt=1) reruns although no needed output is lost |
| `evict_last_copy` | 38 | promise 3: the scheduler deletes (job=1 object=22 attempt=1), the last copy of a needed object |
| `reply_before_fsync` | 0 | job=1 is in use before its journal record is durable |
| `put_not_journaled` | 2 | promise 1: the put of output_index=0 by (job=1 task=9 attempt=1) returns before it is journaled |
| `stale_report_accepted` | 53 | digest_mismatch_count=1 |
| `revoked_attempt_commits` | 3979 | promise 1: (job=1 task=2 attempt=1) is committed with a superseded input |
| `no_revocation` | 996 | promise 1: (job=2 task=0 attempt=2) is committed with a superseded input |
| `no_rollback` | 33 | promise 1: job=1 finishes, but task=4 has no commit with consistent inputs |
| `changed_result_not_delivered` | 26 | promise 1: job=2 finishes with a missing or outdated result object=2 |
| `reassign_within_lease` | 3 | promise 5: w0 is declared lost during its lease |
| `lease_counted_from_acknowledgement` | 3294 | promise 5: w0 is declared lost during its lease |
| `no_grace_period` | 23 | promise 5: (job=1 task=1 attempt=1) reruns although no needed output is lost |
| `attempts_not_resumed` | 27 | promise 5: (job=1 task=0 attempt=1) is discarded on the healthy worker w1 |
| `lease_before_cleanup` | 3 | promise 4: w0 renews its lease while it holds (job=2 object=34 attempt=1), which Welcome did not keep |
| `ended_job_kept_on_reconnect` | 3 | promise 4: w0 holds the directory of job=1, which ended at time_us=22368170 |
| `failed_outputs_leak` | 38 | digest_mismatch_count=1 |
| `input_checksum_ignored` | 985 | promise 5: (job=1 task=27 attempt=3) reruns although no needed output is lost |
| `one_copy_of_irreplaceable_object` | 188 | job=1 task=1 fails without a cause |
| `snapshot_omits_assignments` | 2 | promise 5: w0 starts (job=1 task=10 attempt=1) for the second time |
| `disk_limit_ignored` | 9 | disk limit: w0 has admitted_bytes=23213 over disk_limit_bytes=18218 |
| `attempt_killed_on_empty_disk` | 8 | promise 5: (job=1 task=8 attempt=1) is discarded on the healthy worker w0 |
| `submit_not_idempotent` | 2 | job=6 fails without a cause: 1 input files were not uploaded, such as files/f1: the submitter was silent for 1m00s |

`reply_before_fsync` patches the simulator's model of the server, since the state machine only labels its frames. The
real server's ordering is tested on real processes.

## What was missed at first

| Bug | Seeds without a failure | Why | Change |
|---|---|---|---|
| `lease_counted_from_acknowledgement` | 3,000 | Two attempts overlap only if a delay, a partition and a long task coincide | A new check: no worker is declared lost during its lease |
| `revoked_attempt_commits` | 3,000, and 12,000 at dc5086b | The attempt must succeed while its `KillAttempt` is in transit | None. It needs about 10,000 seeds, so CI's 3,000 would miss it |
| Accepting the report of an older `fetch_id` for a download in progress | 3,000 | Probably harmless in most histories, since that download completes soon afterwards | Not caught. Replaced by `stale_report_accepted`, which lists a replica that nothing downloads |
