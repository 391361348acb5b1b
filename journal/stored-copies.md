# Stored copies and exports in the scheduler

## Problem

Up to 0.5.0, only a client's results directory could hold durable data, and the scheduler never read from it. On real processes:

- With the client gone, 12 tasks ran 24 times over two Slurm allocations, and nothing was delivered.
- After all workers were replaced, all 16 samples were aligned again, although their CRAM and gVCF files had been delivered.
- A job that outlasted its allocations started from zero in each.
- An output of `rerun = "never"` had no safe location when every worker was ephemeral.

## Options

| Option | Assessment |
|---|---|
| Write every output to the storage | Simple, but it gives up the product's premise: a worker reaches an object store at a fraction of its link rate, and users pay per request |
| Model the storage as one more worker | The policy would need no change. But leases, capacity, health and admission would each need an exception for it |
| The core downloads a stored object to some worker, and the policy moves it from there | It crosses the network twice, and fills disks with objects that no task is ready to read |
| **A journaled replica that is one more source for a download** | Chosen. Availability, retention and booking each ask one more question of the job, and the policy chooses the worker |

## Decisions

**Every order has its own URL.** The first design reused one URL for all tries of an object, to leave less garbage. But a delete
that is delayed could then remove a later copy, and a worker could not delete what a cancelled order had written, because
another worker might have succeeded at that URL. With the worker, its journaled session epoch and the order's id in the key, every
late write and late delete is harmless. So the journal needs only complete copies, and one record per job for its prefix.

**A prefix goes after its last writer.** The scheduler waits for each order's answer, or for its worker to reconnect or be lost. A
machine that was paused can still finish a write after its lease, so a returning worker that names the ended job causes another delete.

**A loss needs a second worker.** A worker without the mount of a `file://` store, or with faulty memory, reports the same as a real
loss, and the stored copy may be the only one. A checksum mismatch of a download that a peer had started counts for nothing: two
workers that had the same corrupt source would otherwise confirm each other. That was not enough: one worker without the mount, or two, cost a `never`
output its only copy within 0.2 s. So the last copy of what cannot be recomputed is retried for the absence timeout, with a note in the status.

**Failures are kept per job, worker and kind of work.** One back-off per job would let a worker without credentials delay all the
others, and a full store would delay exports. After two failures, the object goes to a worker that has not failed. In a general
outage that costs one transfer per worker, because each then has a failure of its own.

**One sequence per job fences exports.** A counter per task would add to every task row. The counter of the job is in its totals,
which the same batch journals before the order is sent.

**A receipt stops at ancestors that have one.** With the digests of all ancestors, a chain of n results would write n²/2 digests.

**An exported result books no space between its consumers.** Otherwise admission would see a cohort's gVCF files as held until the
joint call, and run the samples one at a time.

**A drain skips peers that end with it.** Allocations that start together reach their time limits within seconds of each other. The first
worker to drain would fill the others, which then have more to save in less time.

## Measurements

The simulator ran `bench/generate_workload.py compute --workers 8 --scale 2 --size-scale 1`: 1,346 tasks that write 41.5 GB. Each figure is one run.

| Fleet of 8 workers | Without a store | With a store |
|---|---|---|
| Stable, 6 GiB disks | 86.8 s | 86.8 s, nothing spilled |
| Allocations of 60 s that end together, 10 s apart, links of 300 MB/s | 315 tasks finished after 12 allocations | 168 s for a bound of 153 s, no rerun, 17.1 GB spilled |
| The same with 120 s | 780 tasks finished after 12 allocations | 158 s for a bound of 145 s, no rerun, 14.0 GB spilled |
| 500 MB disks | Fails for space | 675 s, 0.6 GB spilled |
| 250 MB disks | Fails for space | 2,359 s, 15.9 GB spilled |

These runs had the stall steps of 0.5.0. With the four steps that replaced them, the second row took 169 s, and the last two 718 s and 2,417 s.
At that time only a stall spilled, and a stall starts one task at a time. [Early spills](early-spills.md) ended that.

On real processes, `run --local 2` with one tiny result per task took 0.12 s for 100 tasks and 2.9 s for 10,000 with a collector, and 0.20 s and 22 s
with a `file://` results URL. Those are single runs on a machine with a load of about 90 on 32 cores. The tasks had long finished while the exports went on.

## What failed

- 17 of the first 600 simulated seeds with minimal disks never ended. A result of `rerun = "never"` had lost its last replica while
  its task still waited for another output. The scheduler noted the need for a replica only for available objects, so the collector never got a holder.
- `run --local` stopped its workers before they had deleted the prefix. The command now deletes it itself, once they are gone.
- A job that was cancelled after the loss of an exporting worker left that worker's multipart uploads until the next submit. The end of such a job now
  journals its results URL like a prefix.
- In a stopped job, a result waited without end for a lost result of the same task, which nothing would recompute. It is now exported alone.
- With `hold_on_failure`, a task with `rerun = "never"` stayed `saving` for good if its readers had failed and its only copy was lost before it was
  protected. It now counts as saved, and a takeover runs it again.

## Can the simulator's checks fail?

| Planted bug | First failing seed of `faults --exports` |
|---|---|
| A copy whose write has failed is journaled | 7 |
| The export sequence is not raised | 7 |
| An outage counts as the loss of a stored copy | 121 |
| A restart forgets the prefixes of ended jobs | 785 |
| The answer to an export of earlier bytes delivers the new ones | None within 50 s of seeds. `StorageTest.ExportOfReplacedBytesDeliversNothing` covers that order of events |

## A missing mount is no loss

Workers without the mount of a `file://` store made the scheduler give up the only copy of a `never` output within 0.2 s. Waiting for the absence
timeout only moved that loss to ten minutes. Now a worker reports a copy as missing only if it sees `.handoff-store`, and otherwise reports an outage.
The cost is that a job whose whole store was deleted waits, with a note, until that directory exists again.

## Uploads without bytes

The id of an S3 upload is known only from the reply to its start, and MinIO lists uploads only by their whole key. So an export first writes a marker with
its paths, and a job's end aborts all uploads to the paths of markers without a receipt. That had two holes: a finished job skipped it, although a rerun's
directory may lack a file of the first export, and it looked only twice, 5 s apart. Now it runs whenever a job has sent more orders than it has receipts,
and the scheduler repeats it at doubling intervals for the 15 minutes in which S3 accepts a signature.

Letting a cancelled export wait for the reply to its start was rejected: it does not help if the worker is dead, and a worker is not ready while a
cancelled order runs, so an outage of the storage would have kept it from reconnecting. The repeats have a cost: if the results URL is deleted and used again
within those 15 minutes, its epochs start again, and a repeat can abort an export of the new job, which is then ordered again.
