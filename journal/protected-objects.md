# Protected objects

**Problem.** Release 0.5.0 treated the second copy of a `rerun = "never"` output as negotiable. Twelve stall steps, mirroring, early copies and
third copies each could give it up or put it on the wrong machine, and each fix of one case opened another. Three faults showed that on real processes
or in the simulator:

- Copies ignored zones. With six machines in three stated zones, 19 of 90 such outputs had both copies in one zone, and its loss failed the job.
- A stall step evicted such copies "if the job fits one disk". One lost worker then failed the job.
- A task counted as saved with one copy if the second worker had not joined yet.

**Decision.** [One rule](../docs/scheduler-core.md#protected-objects), which nothing waives. The protection of a set of copies is a pair: the widest
separation between two of them (worker, machine, zone), and whether one is persistent. A copy is made if it raises that pair, and a replica may be deleted
only if it adds nothing to it. That single comparison replaces third copies, the choice of a second machine and the seven costs of an eviction.

## Options

These counts of finished jobs were made on a prototype of 0.5.0, in the simulator.

| Design | Default mode, 2,000 seeds | `--minimal-disks`, 1,000 seeds | The same, with disks for the new peak |
|---|--:|--:|--:|
| 0.5.0 | 2,174 | 917 | 922 |
| No eviction and no mirroring (chosen) | 2,170 | 848 | 924 |
| Mirroring from the start | | 819 | |

The cost is a higher peak: protected objects count for as long as a rerun could read them. A store removes that cost, and so does `never` on the
step that reduces the data.

The prototype left a puzzle: with `--hold`, 4 of 3,000 seeds failed for space although the new peak fitted. The implementation showed the same symptom in 6 of
300 seeds of `--hold --minimal-disks`. In the two that were traced, a task had failed, and the job kept that task's protected inputs for a takeover. They stay to the end of the job,
so they belong to the peak. Admission books them without a release, and the checker counts them.

## Smaller decisions

| Question | Choice | Why |
|---|---|---|
| Should `--protect none` still make second copies where it can? | No | They would be evictable, which needs the restoration logic that this change deletes. A cluster with a public address never gets `none` by default |
| May a worker whose drain is paused hold a protecting copy? | No | The pause ends with the stall |
| Does a requested drain delete a copy that no peer can take? | No, it waits | Its exit code 0 says that the directory can be deleted |
| A takeover while the only holder is absent | The client repeats its submit | Adopting an output without a holder failed the new job ten minutes later. The scheduler cannot hold the request, because the client waits 60 s for a reply |
| A failure domain with few disks | Tasks ahead of the order get half of its space | An exact booking would need a second banker's algorithm. Shrinking the whole pool to twice that domain would throttle a job with one small such output |

## A commit is final

A rollback used to fail a finished `never` task, and with it every consumer of its intact output. Now the rerun that would cause it is rejected. Rejecting
alone is not enough: a `never` task could still finish while a rollback was on its way to its inputs. So it stays `saving` until that rollback has ended.

The next resume must not adopt the rejected task again, or it would fail in the same way for ever. The held job's list of unreproduced fingerprints prevents that.

On the prototype, mirroring had hidden some of these failures (9 became 18 on minimal disks). So the default policy copies the outputs of `consistent`
ancestors at once.

## What the first runs found

| Finding | Change |
|---|---|
| 2 of 6,000 new seeds hung: a `never` task waited to protect an output that only a takeover would read, and that was already lost | It does not wait for such an output |
| On real processes, 4 of 12 `never` tasks with exact hints were started with less and killed, although their job then waited anyway | A job that stores such outputs gives these tasks their whole hints. With a store, it spills before it undercuts an estimate |
| Seed 2065 of `--imports --minimal-disks` waits although its depth-first peak fits | The [choice of the serial order](#the-serial-order) counts what is kept for reruns |
| 10,000 emulated workers took about 150 s to join on a busy machine, because each Hello scanned all workers for the space of second copies | That scan runs only for a job that needs it. The next run took 90 s, under another load |

## The index of durable holders

200,000 tasks on 10,000 emulated workers hung, because counting the durable copies of a reference visited all of its holders, once per holder. On a
prototype, an index cut that turn from 14 s to 0.4 s. Here the durable holders are a prefix of `Object::holders`, which costs four bytes per object. In a run of that size on a busy machine,
the longest turn took 0.5 s and no worker was disconnected. That run was stopped after 200 s, before the job had ended.

## The serial order

Admission booked a protected object until no rerun can read it, but the choice among the serial orders still released it after its last reader. So it took an
order for as small as the depth-first one although it ran a large task last, beside all of those objects, and a job that fits waited without end. The choice now
uses the same components as the booking. That ended the waits of seed 2065 of `--imports --minimal-disks` and of four seeds among the first 3,000 of `--minimal-disks`.

The other waits without a store remain. In each, the only space holds a needed last copy or a protected one, so ending the wait would break promise 3.
Such a job says why within a lease, and names the job that holds the most.
