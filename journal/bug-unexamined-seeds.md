# Failing seeds of the release's last simulator run

**Found by** 50,000 new seeds in each of six modes on `b52c004`, whose scheduler and worker are those of 0.5.0. A model ran them, and sorted
the failures by their messages only. No cause was examined, and no fix was tried.

| Mode, first seed | Failures | Seeds and kind |
|---|--:|---|
| Default, 3000000000 | 0 | |
| `--hold`, 3000100000 | 9 | Each [waits to keep a rollback's input](bug-rollback-input-evicted.md) |
| `--minimal-disks`, 3000200000 | 1 | 3000237111: a `rerun = "never"` output and an input file are missing |
| Both, 3000300000 | 8 | 3000322798, 3000324500, 3000326175, 3000336011: a `rerun = "never"` output is missing. 3000301865: the wait for a rollback's input. 3000305330: a wait for space. 3000325081: needless mirroring. 3000326917: a stopped job fails a reader |
| `--unreachable-worker`, 3000400000 | 4 | 3000404198, 3000432352, 3000439541: the job does not end. 3000419713: a task fails without a cause |
| `--policy hostile`, 3000500000 | 0 | |

**Outcome.** With [protected objects](protected-objects.md) and [stalls per job](stalls-per-job.md), the 13 seeds that this table names pass. They have new
histories, so that shows no cause. The mechanisms that their messages name, the eviction of protected copies and mirroring, no longer exist, and the checker now rejects the
first eviction instead of the later loss. `PinnedScenarioTest` keeps four of them. The waits for a rollback's input remain without a store, and the checker now counts those inputs in the peak.
