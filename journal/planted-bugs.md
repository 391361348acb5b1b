# Planted bugs

## Problem

A simulator that passes may simply check nothing. Each bug below is one patch in `tests/simulation/planted_bugs.toml`,
which `plant_bugs.py` applies to a scratch copy, so the production code has no switches for them. The patches replace
text and ignore whitespace, because line-based patches would not survive the edits around them.

## Results

All 21 are caught. Seeds count from 0, at commits from dc5086b to acd3ade.

| Bug | First failing seed | Report |
|---|---|---|
| `early_delete` | 0 | promise 5: (job=1 task=18 attempt=1) reruns although no needed output is lost |
| `evict_last_copy` | 23 | promise 3: the scheduler deletes (job=2 object=5 attempt=1), the last copy of a needed object |
| `reply_before_fsync` | 0 | job=1 is in use before its journal record is durable |
| `put_not_journaled` | 5 | promise 1: the put of output_index=0 by (job=1 task=2 attempt=1) returns before it is journaled |
| `stale_report_accepted` | 97 | digest_mismatch_count=1 |
| `revoked_attempt_commits` | 9763 | promise 1: (job=1 task=23 attempt=2) is committed with a superseded input |
| `no_revocation` | 949 | promise 1: (job=2 task=37 attempt=2) is committed with a superseded input |
| `no_rollback` | 73 | promise 1: job=1 finishes, but task=0 has no commit with consistent inputs |
| `changed_result_not_delivered` | 73 | promise 1: job=1 finishes with a missing or outdated result object=5 |
| `reassign_within_lease` | 5 | promise 5: w4 is declared lost during its lease |
| `lease_counted_from_acknowledgement` | 42 | promise 5: w2 is declared lost during its lease |
| `no_grace_period` | 9 | promise 5: (job=1 task=3 attempt=1) reruns although no needed output is lost |
| `attempts_not_resumed` | 42 | promise 5: (job=1 task=44 attempt=1) is discarded on the healthy worker w1 |
| `lease_before_cleanup` | 1 | promise 4: w0 renews its lease while it holds (job=1 object=9 attempt=1), which Welcome did not keep |
| `ended_job_kept_on_reconnect` | 18 | promise 4: w0 holds the directory of job=1 |
| `failed_outputs_leak` | 18 | digest_mismatch_count=2 |
| `input_checksum_ignored` | 700 | job=1 does not end |
| `one_copy_of_irreplaceable_object` | 1366 | promise 3: the result job=2 object=29 is abandoned without a cause |
| `snapshot_omits_assignments` | 5 | promise 5: w3 starts (job=1 task=6 attempt=1) for the second time |
| `disk_limit_ignored` | 8 | disk limit: w1 has admitted_bytes=42796237 over disk_limit_bytes=31949489 |
| `submit_not_idempotent` | 7 | promise 4: w0 holds files at the end |

`reply_before_fsync` patches the simulator's model of the server, since the state machine only labels its frames. The
real server's ordering is tested on real processes.

## What was missed at first

| Bug | Seeds without a failure | Why | Change |
|---|---|---|---|
| `lease_counted_from_acknowledgement` | 3,000 | Two attempts overlap only if a delay, a partition and a long task coincide | A new check: no worker is declared lost during its lease |
| `revoked_attempt_commits` | 3,000, and 12,000 at dc5086b | The attempt must succeed while its `KillAttempt` is in transit | None. It needs about 10,000 seeds, so CI's 3,000 would miss it |
| Accepting the report of an older `fetch_id` for a download in progress | 3,000 | Probably harmless in most histories, since that download completes soon afterwards | Not caught. Replaced by `stale_report_accepted`, which lists a replica that nothing downloads |
