# Bugs that the simulator found

All but one were in the first version of the state machines. None gave a wrong result; they crashed, hung, failed a job that
could finish, or repeated work. Frequencies are failing seeds in the run that found the bug.

| Symptom | Frequency | Cause | Fix |
|---|---|---|---|
| Segmentation fault | 2 in 6,000 | A reference into the vector of ready queues outlived its growth | A deque |
| "Does not fit" on a nearly empty disk | Up to 50 in 6,000 | The only worker was draining, which looked like a disk stall | No stall without a worker that accepts work |
| "Does not fit" with no byte stored | 2 in 20,000 | A flag from an upload request that came before any worker had connected | Look for room when the stall is judged |
| A worker over its disk limit | 20 in 6,000 | After one task exceeded its reservation, the worker admitted further attempts that the scheduler had assigned earlier | Wait, or return the attempt unstarted |
| Likewise | 4 in 20,000 | An ended attempt's reservation was released before its sandbox was gone | Release it with the sandbox |
| A healthy worker lost during slow fsyncs | Up to 11 in 6,000 | It waited silently for `Welcome` for longer than a short lease | Its timeout and backoff follow the lease |
| One task ran 247 times | 5 in 20,000 | A disk stall dropped outputs before it tried the task in the free space, and their reruns refilled the disk | Try first. Reruns in 20,000 seeds fell from 23,489 to 16,017. Dropping was later removed altogether |
| Hang after a failed rollback | 1 in 20,000 | A task that committed after an ancestor had failed was never failed itself | Review its inputs at the commit |
| Endless rollback | 1 in 100,000 | See below | |
| A returning replica deleted, and remade at once | 3 in 20,000 | `Welcome` judged it unneeded before the losses of the same `Hello` were processed | Adopt everything while a loss is unprocessed |
| Likewise, by eviction | 1 in 100,000 | An unreferenced replica was evicted between a worker loss and its processing | Spare it until then |
| A rerun started after it had become unneeded | 3 in 40,000 | Dispatch ran before the worklist that closes it | Check at assignment, and close ancestors at once |
| A healthy holder quarantined | 2 in 20,000 | Two unrelated failures, seconds apart, counted as one long one | Three failures, forgotten after a handshake or a corrupt replica |
| A job failed for a missing input that was intact | 1 in 100,000 | A faulty receiver got the only holder quarantined for ever longer | Suspect the receiver next |
| An upload never ended | 3 in 100,000 | The push completed against a `Fetch` that had been deleted and issued again | List stalled uploads again |
| "Does not fit" late in a rollback | 1 in 100,000 | Two later changes met: eviction cached that a replica was a needed only copy, and the outputs kept for the rollback never cleared that flag | Clear it |
| A false digest mismatch | 3 in 100,000 | One flag meant both "asked" and "comparable", so an old answer matched a new request | Two flags |

## The endless rollback

A root has a nondeterministic output and a deterministic one. Its rerun changes the first, and the second is deleted at
once, because its consumer is only suspect and holds no reference. When the rollback reaches that consumer, it needs the
deleted output, so the root reruns, changes its first output again, and the rollback restarts.

Letting suspect tasks hold references was rejected on paper: the ancestors of their lost inputs have the same problem.
Instead, outputs of reruns are not collected while any rollback is open in the job. They could still be evicted, and in
seed 63081041 that repeated the rollback without end. Now, once reruns on unchanged inputs have twice changed a task's
outputs, their last copies are not evicted during a rollback either. That seed's job then fails for space after 53 reruns in
all. A chain of ten steps on a disk of 16 MB, which had failed for space, now finishes. Pinning the outputs of every task after
four reruns also ended the seed, after 62 reruns, but holds more bytes.

## Regression tests

`tests/unit/simulation/regression_test.cc` has scenarios for the drain, both upload bugs and the endless rollback; each
was seen to fail with its fix reverted. Its slow-fsync scenario passed with the `Welcome` timeout reverted, because only a
handshake waits for the journal and the scenario had none. It now has its original delay of 4 s again, and adds a reset, a
worker restart and a power loss of the scheduler. It fails if either the worker's or the scheduler's `Welcome` timeout is
reverted. The other bugs of the table are covered by random seeds only.

## Found by the last 100,000 seeds

- **A paused scheduler failed consumers at once when it woke** (seed 9064388). The wait for a missing input had run out
  during the pause, and the holder reconnected 3 ms later. A stall now postpones that deadline.
- **"Does not fit" for a task that lacked CPUs** (seed 9004041). The only worker left was too small and, as a straggler,
  had not yet moved the task to the unfit queue. Such a task now waits.
- **An error of the checker** (seed 9012442), which reported the deletion of a last copy. The first guess, the two partial
  downloads that the scheduler deletes in that turn, was wrong. A draining worker reported its only replica as corrupt,
  which completed its drain in the same turn. The checker applies losses at the end of a turn, so it took the `Shutdown`
  for an order to delete that replica. A `Shutdown` now skips what the worker has reported as lost. A separate review
  checked that this is as strict.

A later 100,000 seeds had one more error of the checker (seed 30039054): pauses and scheduler outages delayed a requested
drain beyond its timeout, and its end counted as the loss of a healthy worker. Each drain that was requested of the current process may now end one session.

The next 100,000 found a bug (seed 31005343). The submitter was pushing a lost input file again when its old holders
returned. The file then counted as saved and the submitter left, but the push stayed listed, and a minute later the job
failed for lack of a submitter. A push is now dropped once the file has a complete replica.

After that fix, 200,000 seeds passed. One of a further 15,000 failed; the next section has it.

`tests/unit/scheduler` has direct tests for the first two and for a second loss of an input; each was seen to fail with
its fix reverted.

## The wrong end of a failing transfer

Both seeds reproduce at `05ddcaa`. In 33010715, a download was damaged on the receiver's disk four times in a row, the
healthy source was quarantined, and its outputs reran. In 458460, one of two workers corrupted its downloads for 68 s. The
other's second quarantine lasted 30 s and the wait for a missing input 20 s, so a job failed for intact files.

| Cause | Fix |
|---|---|
| A tie counted against the source, although it rehashes its replica after each mismatch | Mismatches count against the receiver, three times |
| A suspected receiver was quarantined too, so blaming it would only have moved the reruns | It is suspended, and keeps its replicas and attempts |
| The wait for a missing input ran while the scheduler itself excluded the holder | It runs from the fourth quarantine in a row |
| A failure period outlasted a quarantine of 15 s, so the next exclusion followed within 0.3 s | Each exclusion ends the period |

A later run on machines, with three links capped to 20 Mbit/s, had 6 quarantines in 200 s: single connections stalled while
the links moved other data. A source that has served any peer during the failures is therefore not the first suspect, and a
stall after some progress restarts the period.

The second fix of the table made the checker stricter: a blocked data port no longer excuses a rerun on any other worker.

Rejected on paper:

- Never quarantining a sole holder. If it is really unreachable, the job hangs.
- Restarting the count of quarantines when the holder commits a task. Other jobs would keep a stuck one waiting without end.
- Keeping irreplaceable replicas listed during a quarantine. Their consumers would be assigned, and fill the fetch windows.

The cost is time: a source that really corrupts what it sends to its only peer is replaced after 17 leases instead of 2,
and a job whose sole holder is unreachable fails after about 35 leases instead of about a minute. These limits remain:

- If connections between one pair fail, the source is still suspected first, and its outputs rerun.
- If one of two workers never receives again, a job that needs an input of the other for over 35 leases fails.

## A delayed upload request

In seed 165971 at `05ddcaa`, a partition ended and a dozen retries of one upload request arrived. One reply let the submitter
leave, two files were then found corrupt, and a later copy of the request reopened their uploads.

| Option | Outcome |
|---|---|
| Ignore a request of a closed connection | The trace rules it out: each close arrives after its request |
| Ignore a connection older than the newest | Likewise: abandoned connections were accepted after the current one |
| Reopen nothing once a reply has let the submitter leave | Rejected: if that reply is lost, the job fails although its submitter could push the file |
| Reopen only at the second request in a row on one connection | Chosen. An abandoned connection has at most one request, and a submitter loses one poll |

## Seeds after these fixes

The weighted runs used a scratch copy in which two thirds of the fault kinds are corrupt transfers and blocked data ports.

| Code | First seed | Seeds | Failing |
|---|--:|--:|--:|
| `f791121` | 52000000 | 100,000 | 0 |
| The same | 53000000 | 150,000 | 1 |
| The same | 60000000 | 300,000 | 0 |
| `71f92ce`, weighted | 61000000 | 100,000 | 1 |
| The same with the fix of `88e6f7e` | 61000000 | 100,000 | 0 |
| `88e6f7e` | 62000000 | 250,000 | 0 |
| `e82b103` | 63000000 | 100,000 | 2 |

- **Seed 61069974, fixed.** Reports of failed downloads waited through a scheduler pause of 16 s, which counted as time
  of failure. The source was quarantined 7 s after its port had reopened. No worker is now excluded for 1.2 leases after a pause.
- **Seed 53017854, [fixed](#decisions-on-outdated-facts).** Two handshakes shared a turn. The first `Welcome` dropped a replica that nothing needed, and the
  second `Hello` reported a loss that needed it again, so its producer reran. In two turns the same events pass, but the
  checker treats a turn as atomic. It costs one rerun and its ancestors.
- **Seed 63020643, fixed.** A slow journal made the submitter repeat its submit for 26 s, and it was then down for 50 s.
  The repeats did not count as contact, so the job failed for a minute of silence. They count now.
- **Seed 63081041, fixed.** [The endless rollback](#the-endless-rollback) on one small disk: a nondeterministic root reached
  attempt 190, because outputs of its reruns were deleted before the rollback needed them. It fails at `05ddcaa` too.
- **Seed 81238303, fixed**, the only failure of 300,000 at `2fddafb`. The workers with enough CPUs for a task were all
  draining, and its job failed as not fitting on nearly empty disks. Such a task now waits for a worker.

At `d0121a2`, 2 of 400,000 seeds from 82000000 fail. Both fail at `05ddcaa` too.

- **Seed 82160915, [fixed](#decisions-on-outdated-facts).** A late result of the verification of a corrupt replica deleted its fresh replacement. The real host
  compares the replica's serial number after hashing, so there the window is only the delivery of the event.
- **Seed 82337396.** After a loss, a rollback of nearly the whole job did not fit on the one remaining disk, and the job
  failed for space.

## Decisions on outdated facts

Seeds 53017854 and 82160915 both replay on 0.2.0. In each, a delete rested on a fact that no longer held when the delete
took effect. Each has a scenario in `tests/unit/simulation` that fails on 0.2.0 (2 of 20 and 22 of 40 seeds).

| Seed | Rule | Fix | Rejected on paper |
|---|---|---|---|
| 53017854 | A replica is judged unneeded in one place: at the end of a turn, after that turn's losses | `Welcome` adopts every replica with current content. The delete of an unneeded one follows in the same frame | Ending the turn after each `Hello`: a mass reconnect would need one journal record per worker |
| 82160915 | An answer names the file that it is about, not only the replica id, which a later download reuses | `VerifyReplica` and `ReplicaCorrupt` carry the download's token. The data port asks the state machine for a verification instead of starting one | Pinning the replica during the hash: its delete would wait for every queued verification |

The worker's other answers cannot outlive their file: syncs and sandboxes pin it, a failed download has a token, and a scan
excludes what was deleted meanwhile.

## Which outputs a rollback keeps

0.2.0 kept the output of every rerun while any rollback was open in the job, and the history checker was taught to skip
those objects for the whole job. The checker again requires each delete within 10 s. It counts from the end of a rollback
only for a rerun's output from which a rolled-back task derives, and the scheduler keeps only those.

That rule alone can loop: two nondeterministic roots, each of whose rollbacks needs a deleted output of the other. So the
outputs of a task that has caused two rollbacks still stay during every rollback.

The first version put all retained objects back on the worklist at each slow tick. A non-empty worklist postpones the
verdict on a disk stall, so seed 91000621 hung. Only objects that are no longer retained go back now.

## Holds, early estimates and full disks

| Case | Cause | Fix |
|---|---|---|
| `--hold` 2208372 | The failure of its consumers released an uncommitted upload, which the hold then committed | An upload is kept for a takeover from its first copy |
| `--hold` 2200356, 2205871 | The checker was wrong. The eleventh worker error uses a retry, but it counted only attempts that had started | It counts every journaled failure, for `retry_delay` too, and an unstarted attempt may use a retry only after ten others and a disk fault |
| `--minimal-disks` 11882 | While a second copy awaited space, forced tasks filled the disks. Mirroring then spent the remainder on a copy that released nothing | Force no task then, and first mirror what derives from held objects. Neither suffices alone. A task without a hint was a wrong guess |
| Six jobs that each need about 90 MB, on four disks of 40 MB | The job with the lowest first sample (2.6 MB, for a mean of 5.6 MB) overtook the others, which held 60 MB by then | See below |

| Admission | Failing of 48 seeds |
|---|--:|
| Before | 21 |
| Check commits from a third of the pool | 4 |
| From a quarter, or an eighth | 3 |
| From a quarter with several jobs, and a margin of 1/n on a job's need (chosen) | 0 |

Still open:

- A job without hints that needs over half of a disk has no guarantee. Six such jobs failed when a task that writes one byte
  ran beside root tasks that write 3 to 9 MB. Recovery would need the deletion of needed objects, which promise 3 forbids.
- The order of mirror copies is a heuristic. Among the derived objects, one that releases nothing can still come first.
- The threshold of a quarter has no regression test. The upload fix and the margin have tests on the state machine, after two
  scenarios for each had passed with the fix reverted.

## Mirroring jobs and partial hints

Each fix has a test that fails with the fix reverted.

| Case | Cause | Fix |
|---|---|---|
| Seed 2802 at `6d1d6d2`: a worker deletes and downloads four replicas without end | They were outputs of stale tasks. `can_drop_replica` released them, and `needs_durable_copies` gave them a second copy, because the job mirrored | One predicate for both. At `6d1d6d2` it cures the seed, also when it is enabled only after 2,000 s of the hang |
| The first scenario for that hang lost a download with one worker | An output that exceeded the other disk counted as mirrored with one copy, so its inputs were deleted | Its inputs stay |
| The second did too, with the hostile policy | A rollback's input was deleted as recomputable, but it derived from a deleted download | Such an object is retained like an irreplaceable one |
| Seed 3004776: a job with exact hints fails for space | One task without a hint gave all of another job's need the margin of 1/n. So a job that could not finish went first | The margin covers only estimated bytes |
| `--hold` 3001392: likewise, after a takeover | One task without a hint replaced the job's hinted need with half of a disk | The larger of the two counts |
| Seed 3350215, 1 of 180,000: an output counts as saved before any sync | A peer lost power while it synced a download of a syncing output, and listed the damaged file as durable | `Welcome` omits a durable copy of an unsaved output unless its sync was reported |

**Open then** (see [the next section](#early-copies-and-restored-copies)): 4 of 10,000 seeds of `--minimal-disks` from 3000000 fail, before and after these fixes. Each job reaches `disks_full`, and
then fails with an error that names a lost irreplaceable input. The checker is not relaxed for them.

| Seed | Why the job dropped its copies |
|---|---|
| 3002820 | A rerun needed 23 MB, and each disk of 80 MB held 75 MB of referenced irreplaceable objects |
| 3004961 | Mirroring began when the disks were too full for the copy of 3 MB that would have released held objects |
| 3005207 | One worker was left, and a rerun fit only without the held objects. Its rollback then needed one of them |
| 3006692 | A mirroring job had 10 MB of outputs ahead of its order, so a second copy did not fit on the smaller disk |

Mirroring before the disks are full, with two copies booked for every output, should prevent these. It needs a second profile to
decide whether the mirrored job fits, and the checker forbids mirroring without a present shortage. It was not built.

At `c0d470a` six of the same seeds fail in the same way. The policy changes of `e59cf58` and `549848a` moved the histories: 3002820 and
3005207 pass, and 3002695, 3005334, 3005967 and 3006094 fail. In the last two the worker is lost 87 and 29 s after `disks_full`. With
two workers throughout, a job never regains its second copies. Restoring them once the shortage has passed was not tried.

## Early copies and restored copies

Eleven seeds of `--minimal-disks` failed in the ranges from 3000000 and 4000000. A dump of the disks at each `mirroring` and
`disks_full` showed these causes. Each fix has a test that fails with that fix disabled.

| Cause | Seeds | Fix |
|---|---|---|
| Mirroring began on disks too full for the copies that release the held objects | 3000276, 3004961, 3005334 | Early copies: a job that exceeds the pool, and fits twice only without its holds, copies every referenced object from the start. It releases nothing before a real stall, so the checker's rule for `mirroring` stands |
| Admission booked one copy for a mirroring job, which then ran ahead of its order | 3006094 | Such a job books two. This has no test of its own |
| A job that stored nothing dropped its redundancy in another job's stall | 3005967 | It has no redundancy to drop |
| A job never regained its copies | 4002555 | It mirrors again once it has advanced and its remaining peak fits twice |
| No `disks_full` at all: w0's data port was blocked and its disk then emptied. The trace of 4002201 has a `never` task on w0 saved with one copy; a suspension of the healthy w1 waived the second | 4002201, 4004562 | Outputs wait for such a receiver during its first two suspensions, unless the downloads were corrupt |

Early copies can cause a stall themselves, so a job gives them up before its redundancy. That test fails only with the greedy policy
when the step is disabled.

| `--minimal-disks`, first seed | Seeds | Failing at `9a633f4` | After |
|---|--:|--:|--:|
| 3000000 | 10,000 | 7 | 1 |
| 4000000 | 10,000 | 4 | 1 |
| 8000000, not used during the work | 20,000 | 9 | 2 |

The four that remain failed before too. No seed fails of 20,000 default ones from 5000000, 10,000 hostile ones from 6000000 and
10,000 with `--hold` from 7000000, before or after. `performance` on a joint workload of 6,995 tasks and 56 workers prints the same
figures except CPU times: for three seeds, with disks of 3 GB, and with a `never` reference.

The variants ran on the 1,273 seeds from 3000000 that had either event before. That sample misses seeds that only a variant harms.

| Variant | Seeds with `disks_full` on two workers | Outcome |
|---|--:|---|
| Before | 111 | |
| All fixes | 35 | Chosen |
| Without early copies | 113 | |
| Without restoring | 35 | It shortens the exposure instead |
| A hint divides evenly among a task's outputs | 41, against 33 if they count as empty | Overestimates the peak. Chosen: the class's means, or 0 |
| Early copies even if the job fits the pool | 32, against 33 | Not worth the traffic |
| A syncing task stays unsaved until it has two copies | 41, against 40 | Rejected |
| One job per stall drops its redundancy | 35 | Rejected: 337 events instead of 340 |
| Pinned rollback outputs go before held objects | 35 | Rejected: 337 events instead of 343, and no scenario was built for it |

The cost: early copies fill the disks sooner. The range from 4000000 has 1,648 `mirroring` events instead of 888, each after a stall
of half a lease, and 48 `disks_full` on two workers instead of 125.

**Open.** None of these is proven unavoidable. In each, the job had stored outputs under an admission that pools the disks.

| Seed | Why the job dropped its copies |
|---|---|
| 3009871 | A second job had started, with 28 kB of irreplaceable outputs on each disk of 79 kB. The evicted copy was the intact one |
| 4004884 | One worker was left, and a rerun fit only without a held object. Its rollback then needed that object |
| 8011852 | A task's outputs did not fit beside two copies of 19 MB that were ahead of the order. The second loss came 12 s later |
| 8019079 | A mirroring job held outputs ahead of its order, and the loss came within a second of `disks_full` |

Seed 3003157 passes only because its history moved: on a single worker, `disks_full` still releases held objects together with
pinned outputs that would have sufficed. Admitting work ahead of the order only against the mirrored capacity should close three of the
four, at the cost of parallelism for every job with an input file. It was not tried.

## An exit report that waited through a pause

One of 400,000 seeds from 4000000 failed at `9a633f4`. In seed 4240700 a worker crashed, and its supervisor's report waited for 59 s while
the scheduler was paused. The worker had restarted with its replicas by then, but the report made the scheduler rerun one of their producers.

Such a report is now ignored for a fifth of a lease after a pause, so the lease decides. Testing `was_paused` alone did not cure the seed, because a tick came
first. `no_loss_before` did, but it also covers the first 12 s of every scheduler, in which a killed worker's tasks should restart at once.

## Early copies against finished work

In seed 4205852, early copies doubled the booked bytes, so a commit was refused although the job needed 7.4 MB of a disk of 16.4 MB.
In `--hold` seed 11013206, another job's early copies limited a takeover in the same way. The booking now counts these copies
separately. They count neither against the half disk within which every commit is accepted, nor against a takeover.
The threshold of a quarter now has tests on both sides.

## Reruns beside irreplaceable outputs

In the four open `--minimal-disks` seeds, the jobs no longer fit with two copies when they stalled:

| Seed | Remaining peak with one copy | Smaller disk |
|---|---|--:|
| 3009871 | 57.7 kB, and another job's 28 kB | 79.1 kB |
| 4004884 | 61.7 MB with another job's outputs, on the only worker | 59.3 MB |
| 8011852 | 53.1 MB, in a rollback | 52.5 MB |
| 8019079 | 6.9 MB | 6.6 MB |

The guess that stricter admission would close these was mostly wrong. Many outputs lie ahead of the order only because a loss has
reopened an earlier task. Failures are too rare to compare variants, so the table counts the seeds with `disks_full` on two workers.

| Variant | Of 8,000 from 3000000 | Of 30,000 from 9000000 | Failing of those | Geometric mean of their job times, s |
|---|--:|--:|--:|--:|
| Before | 34 | 130 | 2 | 38.4 |
| Admission leaves one worker's share of the pool if a job has irreplaceable objects | 23 | 110 | 3 | 41.2 |
| Early copies even if the job fits twice with its holds | 25 | 96 | 2 | 41.3 |
| Both | 20 | | | |
| Early copies from half of the pool | 23 | | | |
| The third, with the two fixes below (chosen) | | 94 | 0 | 41.3 |

The chosen variant removes a condition. On these disks it costs 8% of the time. It cuts the reruns from 31,408 to 17,750, and the jobs
that fail for space from 27 to 4. The four seeds pass, but 4004884 still reaches `disks_full`.

| Seed | Cause | Fix |
|---|---|---|
| 9027194 | After a scheduler restart, a second copy waited for the next slow tick. That looked like a stall, so another job's task was forced into the booked space | The search pauses while such a copy has a target. A first version only withheld the timeout, also for deleted objects. The search then skipped the first task, and 26 jobs failed for space |
| 9015658 | A job that fit failed beside the holds of one that did not wait for space | Such a job releases its copies too, but only for one that would fit the pool alone |

These seeds were not used during the work, and ran at `96abba3`:

| Mode | First seed | Seeds | Failing |
|---|--:|--:|---|
| Default | 22000000 | 30,000 | 0 |
| Hostile | 23000000 | 15,000 | 0 |
| `--hold` | 21000000 | 15,000 | 2, which also fail at `25df00f` |
| `--hold`, hostile | 25000000 | 3,000 | 0 |
| `--minimal-disks` | 24000000 | 30,000 | 2. At `25df00f`, 4 others fail |

**Open.**

| Seed | Cause |
|---|---|
| 24013882, 24029915 | An irreplaceable object is lost after `disks_full`. Once the stored outputs leave no space for two copies, a job can only drop one or fail, because promise 3 forbids deleting a needed output to recompute it later |
| 21012867 | A job fails for space. A rerun writes all of its 24.5 kB beside 18.7 kB that are still needed, mostly its own earlier outputs, on a disk of 40 kB |
| 21010032 | Probably an error of the checker. A `Hello` and a takeover share a turn, and the checker lists that worker's replicas only after the turn's records |

## A temporarily lower disk limit

Seed 30139975 was the only failure of 150,000 from 30000000. Overdue deletes had lowered the limit that a worker reported from 7.6 to
6.8 MB, and 3.8 MB then exceeded half of it, so finished outputs were discarded. That threshold now uses the configured limit.
