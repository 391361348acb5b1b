# Work stealing, real sizes and stragglers

Figures are from the simulator with 16 workers at 100 MB/s, as means of 3 seeds unless stated: seconds / bytes moved per
byte written. "Uneven" machines differ by up to 2 times in CPU speed and link rate; those rows have objects of 1 to 20 MB.

## Steals that cost more than they saved

Shuffle moved 1.16 to 1.23 on real machines. Turning stealing off showed that it caused nearly all of the excess. The
thief compared its own finish time with the victim's queue, but the victim needed most of the stolen task's inputs for
other tasks, or was receiving them already, and the thief's downloads delayed the same busy senders.

| Rule | shuffle, uneven | joint, uneven | tight-disks |
|---|---|---|---|
| Steal if the task finishes sooner | 34.4 / 1.216 | 21.9 / 0.405 | 20.0 / 1.48 |
| No stealing | 29.4 / 1.082 | 21.6 / 0.381 | 19.8 / 1.22 |
| Also repay a quarter of the added link time | 30.0 / 1.085 | 20.9 / 0.383 | |
| Also repay all of it (chosen) | 30.0 / 1.085 | 20.8 / 0.381 | 15.8 / 1.20 |

Shuffle's time varies by 10% between seeds; its bytes do not. The remaining 0.03 to 0.04 above the partition's own figure
includes the panel's copies and planning with equal sizes, which were not separated.

## Real sizes

In a reduction of objects of 20 to 500 MB, the planned worker fetched 450 MB to join it with 108 MB.

| Rule | large-objects | hot-objects |
|---|---|---|
| The plan decides | 11.2 / 0.229 | 7.0 / 8.16 |
| Run on the holder that finishes sooner; send an input early only if it is below the other's mean size | 7.6 / 0.141 | 6.3 / 6.92 |
| Send it early only if the worker has as many input bytes already (chosen) | 8.3 / 0.111 | 6.4 / 6.65 |

Over 8 seeds the last two rules both take 7.8 s on large-objects, and move 0.155 and 0.116. An input whose transfer is
shorter than a tenth of its consumer's run time is always sent early.

Real runs on a busy disk still moved 0.17, 0.22 and 0.10, against TaskVine's 0.11, 0.14 and 0.08. We then stopped using
each worker's measured speed, which looks low right after a large output, and lowered that threshold from a whole run
time. On tmpfs both systems now move the same bytes in the same time (10.0, 11.9 and 8.1 s against 10.0, 12.1 and 8.2 s).
On the shared disk, where only handoff syncs, one run took 12.9 s against 9.8 s and moved 0.13.

## Stragglers

Stealing cannot rescue a part from a slow worker: by the time that others are idle, its outputs are behind its link. So
the worker must give the part up before it has written much. A slow CPU shows after two roots. A slow link shows in the
download of the hot object that precedes the first task, or later in the heartbeats.

| One worker or link 10 times slower | None slow | Before | After |
|---|--:|--:|--:|
| independent, CPU | 7.3 | 21.4 | 9.6 |
| independent, link | 7.3 | 9.2 | 9.8 |
| joint, CPU | 11.9 | 26.3 | 19.4 |
| joint, link | 11.9 | 104.5 | 18.5 |

- **Failed: judging a link by the reported rate of one download.** Progress reports lag by up to 400 ms, so healthy
  workers were marked, and joint on equal machines went from 12.8 to 17.8 s. The chosen test is the time since the source
  had the whole object, against the bytes that remained then.
- **Failed: several verdicts per broadcast.** A slow relay also delayed a healthy worker enough to be marked.
- **Missed:** one seed in six still took 85 s on joint with a slow link. The test cannot see a slow producer of the hot
  object, and a job without a hot object has no early sample.
- Another worker runs the released part beside its own, which explains most of the 19 s. Spreading the part over the
  group was not tried.

## Absent workers

A killed worker's attempts cannot be reassigned before its lease has expired, and its outputs are not remade before then
either, since it may return with them. But its peers need not wait: their fetch windows were full of attempts that needed
its replicas. Those are now retracted and set aside, and its parts move. The gain of this change alone was not measured.

A batch that lost an attempt still waits 12 s. Joint on 8 real workers did not finish within 90 s when one was replaced
every 3 s.

## A new job starved

Roots without a size sample were held back whenever the worker's slots were full, and another job's lookahead always kept
them full: a job of four 0.1 s tasks took 21 s. The limit now counts the job's own attempts. The first version of that fix
let a job of lower priority into the lookahead, which an integration test caught.

## A retraction hit the running attempt

The scheduler is not told when an attempt starts, so a thief retracts the latest assignment. If that one had overtaken an
earlier one, the worker ignored the retraction, and the scheduler no longer counted its slot. The worker then seemed to have
no queue, and the earlier attempt waited for the whole run while other workers idled. I found this by reading, when
[priorities](priorities.md) made overtaking common. A retraction without an answer now counts as a running attempt after
0.5 s. A start message would be exact, but would add a message to every task.
