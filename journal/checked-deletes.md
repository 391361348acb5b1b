# Checked deletes

`delete_replica` trusted its callers, `Welcome` deleted by omission, and the invariants said nothing about promise 3. Only the
simulator's checker stood between a wrong caller and a lost object.

Each caller now states a reason, and `delete_replica` aborts unless it holds. The conditions share no code with `can_drop_replica`,
since a check that calls the rule that it checks cannot fail. The handshake checks each replica that it omits, and the invariants
require that a lost object for which something waits is being recovered.

| Found in 100,000 seeds of each policy | Fault |
|---|---|
| By the handshake's check | After a restart, a worker reported a cache copy and a rerun's durable copy of the same bytes. `Welcome` kept the first and deleted the second |
| By the invariant | A deferred report committed on a worker that had meanwhile fallen silent. Its outputs were not recomputed until that worker was lost |

## A delete beside a loss report

The checker ignored every delete of a replica that the same turn reported as lost. It cannot see the order of events within a turn,
but it need not: after the report, the scheduler can name that replica only in a new `Fetch`. So only a delete that follows such a
`Fetch` is exempt.

## Irreplaceable objects on minimal disks

The checker excused the loss of a `rerun = "never"` output once its job had had the event `disks_full`, even on disks on which the
job must finish. Without that excuse 200,000 seeds still passed, but only because they rarely get there. A directed case failed at
once: each sample is downloaded, which cannot be repeated, and then reduced to a tenth. The downloads are held for reruns of the
reduction, do not fit, and are dropped. The reduced files have one copy, so the loss of either worker fails the job.

Two promises meet here: the job fits, so it must finish, and one worker's loss must not destroy what cannot be replaced. Failing for
space would break the first. Both hold if the protection moves downstream, so a job now **mirrors** before it drops anything: each
referenced object gets two copies, and an object is deleted only when all that derives from it has them. That needs one copy of
the working set on each of two disks, which is what minimal disks offer.

| Version | Failing fault times in the directed test | Failures in 3,000 seeds biased to this case |
|---|---|---|
| Copies are dropped at once | 47 of 198 | 11 |
| Each job mirrors first | 0 | 8 |
| No job drops its copies until every stalled job mirrors | 0 | 5 |

The bias was two workers, minimal disks, exact hints, 30% of the tasks with `rerun = "never"`, and all faults on one worker. Four of
the remaining five still reach `disks_full`, because several jobs share the disks or only one worker is left at that time, and then
lose a worker. In the fifth, a worker's data port is blocked, its only peer is excluded for failing downloads, and outputs count as
saved with one copy before that worker is lost. Each of these jobs fails with an error that names the lost input. The checker is
not relaxed for them.

That bias is now `faults --minimal-disks`, with more empty disks among the faults. It failed in 5 of 4,000 seeds, and in 1 of 20,000
after these fixes:

| Cause | Fix |
|---|---|
| `disks_full` was permanent, even if the job had only filled the one disk that was left | It mirrors when a second worker joins |
| A mirroring job hung. A task awaited the second copy of an output that only a failed task reads, and nothing made that copy | One predicate decides both |
| A mirroring job deleted a download whose consumer's outputs had two copies. The loss of another object then rolled that consumer back | The search also follows the consumer's ancestors |
| A dead worker and its replacement counted as two holders, so the copy on the healthy worker was evicted | Holders with one data address count once |

Four simulated scenarios for the hang also passed with its fix reverted. Its test drives the state machine directly.

The remaining failure is open. A job had run ahead of its serial order until both disks were 99% full, so the second copies did not
fit, and it reached `disks_full` before a worker was lost. Booking two copies of every output from the start should prevent that,
but would halve the pool for each job with an irreplaceable object. It was not built.

## A rerun beside a corrupt replica

One corrupt output makes its task rerun. If the worker still had the other outputs, the scheduler deleted their new, equal copies. In
one hostile seed the older ones were corrupt too, so the task had to run a third time. The new copy now replaces the old one.
