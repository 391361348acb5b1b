# Spilling before the disks are full

## Problem

Only a stall wrote replicas to the store, and a stall starts one task at a time. A job that exceeded its disks took up to 29 times its work bound.

## The rule

A job spills early if its serial order needs over four fifths of the pool, where admission stops starting tasks ahead of that order, and more than the
largest disk, which is the most that the guarantees call fitting. The peak counts only what the order itself holds. What tasks have written ahead of it fills any
disks, and says nothing about the job. The largest object or hint does not count, because one hint that was too high made a job spill. The tables precede that
change, after which `cohort` on 600 and 200 MB and `compute` on 500 and 250 MB took 94, 96, 127 and 240 s. The highest peak is remembered in bytes and not as a flag: spills lower the present peak, and a flag that was set while
the first workers joined would have stayed set on the full fleet.

## Measurements

Seconds in the simulator, with 8 workers of one CPU, links of 100 MB/s and half of that to the store. Each figure is one run. `compute` and `shuffle` are from
`bench/generate_workload.py --workers 8 --size-scale 1`, the first with `--scale 2`. `cohort` has 200 samples that write 4 GB for 40 joint tasks.

| Job (work bound) | Disks | Only stalls spill | Spill until 2/5 can be freed | Until 3/5 | And evict until 1/3 is free | GB spilled before | Now |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cohort` (92) | 800 MB | 95 | 95 | 95 | 95 | 0 | 0 |
| | 600 MB | 186 | 100 | 97 | 94 | 0 | 2.6 |
| | 200 MB | Not finished in 100 s of CPU time | 111 | 113 | 97 | | 3.8 |
| `compute` (84) | 700 MB | 135 | 135 | 135 | 139 | 0 | 0 |
| | 500 MB | 690 | 145 | 153 | 128 | 0.6 | 36 |
| | 350 MB | 1,653 | | 189 | 188 | 7.4 | 38 |
| | 250 MB | 2,427 | 461 | 274 | 230 | 16 | 37 |
| `shuffle` (15 on large disks) | 500 MB | 718 | 203 | 79 | 78 | 6.2 | 9.1 |

The last column of times also has a later version of the policy, which explains the 139 s. `compute` writes 41.5 GB, so its spills alone take 90 s of all links.

| Option | Result |
|---|---|
| Spill until a quarter can be freed | `cohort` on 200 MB took 285 s, and `compute` on 250 MB 651 s |
| Spill the inputs of ready tasks too | No faster, and up to 46% more bytes |
| Spill those only on an idle worker | From 3% faster to 15% slower |
| Start at half of the pool | `compute` on 700 MB took 124 s instead of 135 s, and wrote 28 GB to the store |
| Leave the eviction to the task that needs the space | The first version. A job of 30 s on four disks of 80 MB took 92 s, against 120 s before and 33 s now: the policy gave no work to a worker without free bytes, so no task there ever asked for space |
| Evict until a fifth or three fifths are free | Within 7% of a third |

A job just below the limit is now slower than one just above it, as `compute` on 700 and 500 MB shows. That is the price of writing nothing while the disks suffice.

On real processes, four workers of one CPU ran 96 tasks of 1 s that write 0.92 GB for 24 joint tasks, with a `file://` store. The four runs ran side by side on a busy
machine, once each, and gave the same results.

| Disks | Before | Now |
|---|---|---|
| 120 MB | 142.5 s, 0.48 GB spilled, 8 repeated attempts | 40.0 s, 0.75 GB spilled |
| 400 MB | 38.0 s, nothing spilled | 37.8 s, nothing spilled |

## Results that are being synced

Under TSan, a job whose results are ten times its disks spilled 16 MB, although its exports free every byte. Delayed exports repeated that in 3 of 60 runs of the
plain build. Results that wait for their export count towards the peak, so slow exports make a job exceed the pool. Those results are not spilled, but one
whose sync was still running did not count as waiting yet. In the simulator, with syncs of 3 s, 240 of 320 MB went to the store. An early spill now leaves out
outputs that are being synced, and neither the simulator nor 48 further runs spilled anything. Slow exports can still make a job spill its intermediate outputs early.
