# Wrong results from `--resume`

## Problem

A mistake in `--resume` is a wrong result with exit code 0, and its digests had been added late. The code was read for
ways to keep a stale result or to mix two runs of one task, and each candidate became a test.

## Method

`tests/integration/test_resume_random.py` builds random graphs of 8 tasks, 30% of them nondeterministic, in which every
output lists the executions that it descends from. Between runs it changes commands, edits and deletes results, omits
tasks and makes tasks fail. With one job at a time, 60 seeds found nothing; that was run on the fixed code only.

A variant that is not committed, because it depends on timing, also left jobs running in the background, killed their
collectors, and replaced workers with empty ones (`--lease=500ms --replication=none`).

| Code | Seeds with a stale or mixed result after exit code 0 |
|---|---|
| df242f7 | 18 of 150 |
| With the fixes below | 0 of 150 (195 reruns; 220 collectors of superseded jobs stopped) |

## Findings

| Finding | Cause | Fix |
|---|---|---|
| A job that was still running overwrote the results of a later, corrected one | The permission to overwrite never ended. Ctrl-C only detaches, so this is the usual way to restart a job | Only the last `overwrite` line counts |
| Results of two runs of a nondeterministic task were both current | Each collector read the manifest once, so each wrote its digest as the first | Collectors read the new lines under the lock before they append |
| A result that was replaced while a resume hashed the directory stayed kept | The plan preceded the `overwrite` line | The lines between the two are checked |
| A superseded job delivered a result made from an upload that a later job had remade | It has no digests for the tasks that it skips | Its results get revision 0 |
| Reordered samples kept results that depended on `HANDOFF_TASK_INDEX` | The index is left out of fingerprints, so that a new sample outdates nothing | It is included if the command names it. A script that reads it is not seen |
| Results of removed samples stayed, and tasks without results never ran, both silently | By design | The command counts them |

The fix for the second finding first gave revision 0 to any result whose listing preceded a change of any digest. The
soak then found resumes that reran up to 34 tasks after a finished job with a rollback. A result now gets the revision
that the digests had at its listing.

## Options for overlapping jobs

| Option | Why not |
|---|---|
| One job at a time per directory | Two cohorts can share a directory today, and a detached job holds no lock |
| A claim line for every path that a resume keeps | Exact, but each resume would add about 3 MB per 50,000 results to the manifest |
| Revoking earlier jobs before the plan | A submit that then fails, as with a mistyped `--access`, would stop a healthy job |
| **The last job may replace; earlier ones may only add** | Chosen. An unrelated earlier job stops if it has to replace a file. It loses nothing, and `collect --overwrite` continues it |

## Left as it is

- A resume uploads the kept results that it needs, and they must fit on the workers twice, although the first run may
  have streamed them through smaller disks. Lifting this needs uploads that follow the task order.
- Every resume reads every result. A cache by inode and change time would avoid that, but would miss a damaged file.
- A deterministic task whose outputs changed only because a random ancestor reran counts as nondeterministic from then
  on, which costs reruns. Telling the two apart needs the digest of a task's inputs in the manifest.
