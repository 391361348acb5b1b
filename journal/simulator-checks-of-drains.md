# Checks of drains, and what new seeds found

A model made the two checks of kept files as strict as [the documented rule](../docs/workers.md#draining), and ran new seeds.

## The checks

| Check | Excused before | Excuses now |
|---|---|---|
| `check_kept_replicas` | Any replica that cannot be recomputed. After mirroring, also one with such an ancestor that had fewer than two copies | Only a replica of a live job that lacks two healthy holders elsewhere, and is irreplaceable or derives from a deleted irreplaceable object. On large disks, fewer than two peers must be healthy |
| `check_drains` | Any files, if another fault overlapped and peers may have been lacking, which tight disks always implied | The files must include an irreplaceable object for which fewer than two usable peers had a copy or a large disk |

| Planted bug | New check | Earlier check |
|---|---|---|
| `drain_keeps_redundant_replicas` | Hostile seeds 26 and 167 | Passes both |
| `drain_keeps_recomputable_replicas` | `--minimal-disks`, seeds 669, 1023 and 1127 | Fails them too |
| Ignoring `has_free_copy_target` | Not caught in 2,700 seeds, and not kept. `can_drop_replica` has already refused in nearly all such cases | |

`test_checker.py` plants five more violations for `check_drains`. Two exceptions remain wider than the rule, because the history does
not show them: after a partition any peer may be suspended, and after the scheduler's silence any peer may be unheard. Neither checker knows
the reservations on a small disk.

## Seeds

| Mode and seed | Report | Cause |
|---|---|---|
| Hostile 1100200220; with `--hold` 1200701791 | A needless rerun | The checker lacked a documented rule: a rerun that has started in an ancestor outlasts the exclusion of an unreachable holder. Added for such a holder only |
| `--hold` 1100302059 | A healthy worker is lost | A paused worker missed the `Shutdown` of a requested drain, and drained again for its signal. The checker counted the two as one request |
| `--unreachable-worker` 1300600102 | An upload never ends | The simulated client reported the failure of a superseded push, which ended the current one. The real client does not, and the model now follows it |
| `--unreachable-worker` 1200602329, 1300602336 and 1400600419; with `--hold` 1400900148 and 1400902758 | A result is never collected | The product: the only reachable worker has no free space for it. The collector [now gives up](bug-client-waits-for-closed-port.md) |
| Hostile 930002075 | A job of 15 KiB mirrors | The product: admission keeps half a disk free for its unhinted tasks, and another job's uncollected result forbids forcing them. No task is tried, yet the job counts as waiting for space. [Fixed](bug-small-results-cause-mirroring.md) |
| `--hold --minimal-disks` 1500500600 | Two jobs mirror although each open task fits | The product, with the same cause |
| The same, 1401400407 | A worker deletes an intact replica | A verification arrived during a takeover's rename, and the simulated store called the unknown id corrupt. The real store does not, and the model now follows it |
| The same, 1401401875 | A job that fits waits without end | **Open.** A task with `rerun = "never"` stays `saving` with 22.3 KiB of results on full disks. The checker's peak of 23,616 bytes fits both disks, but the job never gets the step that risks such outputs. [A change of `fits_one_disk` lost data, and was undone](bug-job-waits-for-copy-of-result.md) |

## The soak with holds

`chaos.py` holds jobs only with `--hold-rate`, and then checks their reruns, results and cleanup. A run of 600 s with three schedulers,
`--resume-rate 0.5 --hold-rate 0.5 --job-count 4 --seed 7301`, had 256 jobs, of which 13 were held, and 260 faults. Its only violation
was `growth`: the stable worker's median went from 45.6 to 52.6 MB. That is no leak. A worker maps a broadcast input of 6 MB while it has
it, which shows as a step of `RssFile`, and the last third had more broadcasts. Without one, it had 44 to 47 MB. The check is unchanged, so a
short soak can fail this way.

A run of 1,200 s with `--resume-rate 0.7 --hold-rate 0.8 --tight-disk-limit 2500000 --seed 7302` had 466 jobs, 40 of them held, 502 faults and no violation.
