# Checking the promises of 0.6.0

The tester was a model that wrote none of the product. It listed the promises of the project's original requirements and of the manual, recorded real processes under
random faults, and checked each record. It found two leaks of an empty S3 upload, which are fixed, and one false alarm of the checker.
It found no lost output and no wrong result within the documented assumptions. One run [outside them](#a-request-that-arrives-late) lost a summary.

## Recorders

The first three are in `tests/faults`. The others were written for this check, and are not in the repository.

| Name | Load and faults | Evidence that its check can fail |
|---|---|---|
| Soak | The command of [Testing](../docs/testing.md#the-history-checker). Workers are killed, wiped, reverted, corrupted, paused, cut off and drained, and the scheduler is killed and paused | `test_checker.py` passed |
| Group | `chaos.py --schedulers 3 --scheduler-gap-factor 1 --hold-rate 0.3 --resume-rate 0.4` | The same |
| Bucket | `bucket_chaos.py`, once with one scheduler and once with three | `test_checker_reports_planted_violations` passed |
| Zones | Six workers in three zones, and three schedulers. Each job has `rerun = "never"` roots, random gates and splits, and a step with `speculate` whose attempts hang at random. Results go to a directory, `file://` or MinIO. Workers and zones are killed, paused, cut off, drained and given time limits. A zone loses its disks at most once per job. Members have the faults of Group, and syncs that take 0.1 s, 0.7 s, 2 s or hang. The store throttles, fails and loses replies | Each run plants five violations in one of its histories |
| Wipes | Zones without `rerun = "never"`, drains, time limits and replication. Zones lose their disks at any time, and clients are killed and resumed | Four of those |
| URL | A `run --resume` is stopped or killed at a random S3 request or system call. Another version of the job runs on the same or a second cluster, and then the first continues. The job has a summary, a directory and optional results | A build from before `bf2ccfc2` lost the summary in 5 of 77 trials |
| Disk | Tasks write up to 20 MB at full speed, some through pipes, on two workers with a limit of 60 MB. Some jobs have a task of 150 MB. One worker is stopped for 0.02 to 1.5 s at a time | A build from before `44d16ed7` reached 150 MB |

## Runs

All ran on one shared machine with 32 cores, at load averages of about 40 to 120. Cells are jobs / faults, and for URL trials.
`4e12bcdc` has the release's code, and its `src/` differs from that of `9ee51a09` by a moved comment.

| Commit | Seeds | Soak | Group | Bucket | Zones | Wipes | URL | Disk |
|---|---|---|---|---|---|---|---|---|
| `08fa6d8c` | 60101 to 60141 | 960 s: 3,171 / 461 | 56 / 89 | 42 / 239 | 170 / 145 | 90 / 136 | 207 | 24 / 64 |
| `5d35a5b3` | 60201 to 60208 | 600 s: 1,651 / 298 | 63 / 70 | 39 / 210 | 136 / 121 | 71 / 93 | 139 | 22 / 60 |
| `9ee51a09` | 60301 to 60308 | 900 s: 4,104 / 437 | 67 / 66 | 39 / 185 | 70 / 75 | 76 / 94 | 338 | 27 / 55 |
| `4e12bcdc` | 60401 to 60408 | 600 s: 1,913 / 285 | 45 / 74 | 47 / 209 | 67 / 74 | 72 / 106 | 149 | 24 / 58 |

Every run on the last two commits passed. Most jobs of a soak have one task. The soaks failed 60 jobs as the manual allows: 57 resumes met a
nondeterministic task, and 3 jobs lost every holder of a `rerun = "never"` output. In 30 of the 833 URL trials the client ended before its fault,
and the faults of Wipes include kills that came after the client's end.

Each soak used every required feature. The one on `9ee51a09` passed `--require levels`. That on `5d35a5b3` failed it for being too short, so the last
soak ran without it. There the stable worker's memory rose from 49.4 to 54.7 MB, which is within the allowance; on `9ee51a09` it was 49.5 and 50.2 MB.

## The promises

The numbers are those of the [guarantees](../docs/guarantees.md). The first five and the scheduler's part of the sixth are original requirements.

| Promise | How it was checked | Result |
|---|---|---|
| 1. A consumer gets the saved bytes, never those of a failed or superseded attempt | All but URL and Disk: each output names the attempts that it derives from, and tasks and clients verify it. URL and Disk compare with known bytes | Held |
| 1. Two versions of an output never meet, also if a rerun writes another set of optional outputs | Soak, Group, Bucket. Zones and Wipes derive the exact set of results and of their inputs from the decisions in them; 11,896 tasks were skipped | Held |
| 2. A second put is refused | Soak, Group, Bucket: 15% of the tasks put twice | Held |
| 3. Needed data is kept or recomputed without a retry, or else the error names it | Soak, Group, Bucket: no task has a spare retry, and each failed job needs a cause | Held |
| 3. A `rerun = "never"` output survives the loss of a zone, and its task does not run again once it was read | Zones: 33 losses of a zone's disks, and no job may fail | Held |
| 4. No reachable worker has a file of a job 30 s after its end, and one that returns cleans up first | Soak, Group, Bucket: scans, and each task's listing of `jobs/`. The others check at their end | Held |
| 4. Nor does the store, and no incomplete upload stays | Bucket after each job. Zones, Wipes and URL at their end | **Broken twice**, and fixed |
| 4. Workers stay within `--disk-limit`, and an oversized task fails alone | Soak. Disk: at most 58.5 of 60 MB in 24,377 scans, and no restart of a task with `disk` | Held |
| 5. Attempts never overlap, a scheduler outage repeats no finished task, and one submit is one job | Soak, Group, Bucket. Zones and Wipes check only the overlap | Held |
| 5. With `speculate`, only one attempt's outputs are read | Zones, Wipes: 516 tasks had concurrent attempts | Held |
| 6. No object passes through the scheduler | Soak, Group: its received bytes | Held |
| 6. A stable cluster writes no intermediate to the store | Not checked here; `test_buckets.py` does | |
| A drain loses no work, and a worker exits by its time limit | Soak, Group. Zones deletes the directory after each drain by command, and allows a time limit 3 s | Held |
| A group loses no acknowledged record, and no deposed leader answers | Group, Bucket: lost leaders, and old or empty disks | Held |
| A group answers within 5 s whatever one member does | Zones, Wipes: 1,439 queries while a member's syncs were slow or hung | Held |
| An outage or throttling of the storage only delays a job | Bucket, Zones, Wipes | Held |
| A stalled worker or submit never replaces a newer result at a URL | Bucket for workers. URL: the results must be those of one whole job, and stay the later job's if the first is refused | Held |
| A resume gives the results of a fresh run and runs only what they need, also from a held job | Soak, Group, Bucket. URL: an unchanged resume has no attempt | Held |

## Findings

| Finding | Cause | Fix |
|---|---|---|
| Zones, seed 60131: four uploads stayed after a finished job, and a reduced case also after the next submit | The reply to an upload's start was lost, and a rollback then made the result absent. The next export looked for uploads only at the keys that it wrote | `9effec8d` |
| The same leak after an export that failed instead of being interrupted. It was found by reading that fix, and reproduced with a refused write | The export removed its marker, so nothing named the key | `74e15ab0` |
| The first Soak and Group reported 10 backups as stray files | The load had deleted those results, and the next resume failed before it restored them. The checker expected backups only of existing results | `8c1f5d57`, by the tester. [Its review](code-review-0.6.0.md) judged it slightly weaker |
| Zones, seed 60206: the fault injector ended early | It queried the workers while all three members were down | The recorder was corrected and the seed repeated. The table counts both runs |

`bucket_chaos.py` has no optional outputs, so it could not find the leaks. Both reduced cases leave no upload on `9ee51a09`.

### A request that arrives late

In 61 URL trials, the proxy kept the stopped client's last request until the later job had finished. Once, on `4e12bcdc`, that request was the `DELETE` of the summary.
It removed the later job's summary, and the next resume wrote it again. [Storage](../docs/storage.md#how-results-are-written) requires that a delete takes effect within one
lease, and promises only this repair otherwise. So the fence covers a stalled process, but not a network or a server that delays a request for longer.

## The manual against earlier promises

The rewrite after `e7764206` changed no promise in `docs/guarantees.md`. The README lost the entry for the constant working directory, which became opt-in.
A task with a `container` still always has that path, so `b8da4789` added the warning to its page. That commit also added the outdated result of 0.5.0 to the broken promises.

| Against | The manual now says |
|---|---|
| 0.5.0: `[files]` have two copies before any task reads them | They get them "where there is space", since `8a13b32a` |
| 0.5.0: a job that needs a larger worker or a client gives up spare copies for one that fits | The same commit removed the sentence. The wait is a known issue |
| Original requirement: work is never duplicated | A step can give that up with `speculate`. As in 0.5.0, a task can run again after a loss or a rollback |
| Original requirement: nothing passes through a shared file system | A job's store may be one, and takes what no worker can keep |
| Original requirement: a failed job's objects are gone after 30 s | As in 0.5.0, `hold_on_failure` keeps them |

## Not checked

- Several machines, a power loss, a paused machine and a step of the clock. All workers shared one kernel, so no unsynced write was lost.
- The scale of the requirements: a run had at most seven workers, and outputs of at most 20 MB. That a broadcast reaches each worker once was not counted.
- "A job that fits finishes" at its bound, full file systems, slow disks of workers, and `fallocate`.
- Amazon S3, SeaweedFS, NFS, Slurm, pools, containers, WDL, upgrades and security.
- The [known issues](../README.md#known-issues), which still break the promises that they name.
