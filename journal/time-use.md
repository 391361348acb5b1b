# Where the time goes

## The question for real machines

The main job, the full campaign while workers die, writes 12 TB and needs 400 machines with disks and links of their own. One
machine cannot hold it, and with smaller objects on shared cores and one disk it would show that machine's limits instead.
No release since 0.3.0 has finished it with faults, and no run has recorded what the machines did meanwhile.

So: when 16% of 400 workers lose power, half of them in one burst, and the leader is lost, how long does 0.5.0 take against the
limit of the cores that were alive? How much of the rest is the cost of bytes, repeated work, waiting, or a tail? The
answer decides whether the work on changing fleets starts with copies, with placement after a failover, or with stragglers.
A rehearsal on 8 workers tests the scripts first.

## The run

Release 0.5.0 ran `generate_workload.py full --workers 400 --size-scale 1 --seed 701` once: 199,802 tasks that write 12.2 TB. It had 400
virtual machines with one core and `--disk-limit 6GiB`, and three schedulers and a client with two cores each. The network runs through a
tunnel program on the same cores. Workers lost power for good 60, 120, 310 and 370 s after the client's start (8 each) and after 180 s (32), and the leader after
250 s. This is the full size of the first target. The biobank batch, on 32,000 cores, exceeds the 2,048 that were available.

The client took **450 s**, of which 9 s were the submit. All 2,400 results were correct. Afterwards no survivor held a file, and the 64 lost workers,
started again, deleted their 266 GB within 4 s. `bench/report_time_use.py` made the tables from samples every 0.5 s and from the tasks' own logs.
Their times count from the first task's start.

| Figure | Value |
|---|---|
| Machines, and those lost | 400, 64 |
| First task's start to last task's end, s | 439 |
| Limit: the tasks' CPU time without repeats, on the cores that were alive, s | 31.4 |
| All busy time, on the same cores, s | 290 |
| Finished attempts, and repeats | 214990, 15188 |
| Repeated share of the tasks' run time, % | 9.59 |
| Sent, read from disk and written to disk, TB | 8.44, 32.6, 22.6 |

### The limit

| Limit | How it is counted | Seconds | 450 s over it |
|---|---|--:|--:|
| The tasks alone | Their measured CPU time, less the repeated share, on the cores that were alive. No byte is hashed, synced or moved | 31 | 14 |
| The tasks and their bytes, an estimate | The 143,000 core seconds that were not idle, times 0.83, on 375 cores. The factor is the mean of 12.2 TB needed over 14.2 TB written, and of 6.6 TB (0.544 per byte, the best simulated layout) over 8.3 TB moved | 315 | 1.4 |

The first is a true lower bound that no system with verified, synced outputs can approach. The second keeps today's cost per byte, so it
says what scheduling alone could gain.

### Phases

A phase is a step of the pipeline, and a machine is done with it at the end of its last such task. Lost machines are left out. A wait lasts from
the end of a task's last producer to its start; the aligners are all ready at once. Run and wait times are in seconds.

| Phase | Attempts | Machines done, s: half | 90% | Last | Tail | Run: median | p99 | Wait: median | p99 |
|---|---|---|---|---|---|---|---|---|---|
| panel | 1 | 0.0151 | 0.0151 | 0.0151 | 0 | 0.0151 | 0.0151 | 0 | 0 |
| align | 88147 | 372 | 386 | 427 | 40.8 | 0.301 | 0.821 | 150 | 372 |
| merge | 61379 | 408 | 432 | 436 | 3.67 | 0.16 | 0.481 | 5.8 | 73.1 |
| call | 60652 | 432 | 434 | 437 | 2.52 | 0.169 | 0.432 | 17.4 | 78.7 |
| joint | 2410 | 432 | 434 | 437 | 2.25 | 0.129 | 0.366 | 2.05 | 17.3 |
| model | 1 | 437 | 437 | 437 | 0 | 0.142 | 0.142 | 0.484 | 0.484 |
| filter | 2400 | 439 | 439 | 439 | 0.48 | 0.00378 | 0.0468 | 0.694 | 1.27 |
| all | 214990 | 439 | 439 | 439 | 0.48 | 0.208 | 0.692 | 22.1 | 366 |

### Use of the cores

An idle core counts as waiting during transfers if its machine moved at least 1 MB/s in that sample.

| Use of the cores until 90% of the machines were done | % |
|---|---|
| Tasks | 8.7 |
| Worker: network threads | 7.57 |
| Worker: disk threads | 2.09 |
| Worker: other threads | 13.2 |
| Network tunnel | 17 |
| Kernel threads and other programs | 19.7 |
| Taken by the host | 21.1 |
| Waiting for the disk | 1.24 |
| Waiting during transfers | 7.97 |
| Waiting for work | 1.41 |

### The last machines

These are the machines that ended each phase after the 90% mark. The ratios compare their median with that of all survivors.

| Phase | Last machines | CPU time per task, over the median | Tasks run, over the median | Ended with a repeat | Their last task's wait, s |
|---|---|---|---|---|---|
| align | 34 | 0.927 | 1.09 | 4 | 400 |
| merge | 34 | 0.91 | 1.08 | 0 | 68 |
| call | 34 | 1.01 | 1.02 | 0 | 0.33 |
| joint | 33 | 1.01 | 1.02 | 0 | 0.257 |
| filter | 34 | 1.03 | 1.02 | 0 | 1.28 |

### Over time

| From, s | Machines | Attempts | Repeats | Tasks, % | Waiting: disk | transfers | work |
|---|---|---|---|---|---|---|---|
| 0 | 400 | 21011 | 0 | 30.7 | 1.62 | 6.23 | 4.8 |
| 20 | 400 | 17504 | 0 | 12.8 | 2.87 | 10.7 | 2.21 |
| 40 | 400 | 7429 | 273 | 4.58 | 1.14 | 11.5 | 0.0674 |
| 60 | 392 | 7123 | 987 | 4.33 | 1.13 | 10.1 | 0 |
| 80 | 392 | 9156 | 126 | 6.3 | 1.35 | 8.8 | 0.00549 |
| 100 | 392 | 13896 | 292 | 12.8 | 1.35 | 10.4 | 0.15 |
| 120 | 384 | 16367 | 868 | 13.8 | 1.3 | 5.5 | 0.0112 |
| 140 | 384 | 9363 | 8 | 6.92 | 1.25 | 9.23 | 0.00547 |
| 160 | 384 | 6961 | 795 | 5.4 | 0.988 | 7.93 | 0.00108 |
| 180 | 352 | 10529 | 6065 | 9.41 | 0.963 | 6.12 | 0 |
| 200 | 352 | 10288 | 359 | 8.9 | 1.03 | 5.94 | 0 |
| 220 | 352 | 12803 | 43 | 11.2 | 0.984 | 5.68 | 0 |
| 240 | 352 | 4332 | 3 | 4.16 | 0.968 | 12.9 | 9.75 |
| 260 | 352 | 4479 | 0 | 3.25 | 0.753 | 4.31 | 0 |
| 280 | 352 | 5812 | 0 | 4.38 | 0.945 | 5.04 | 0 |
| 300 | 352 | 11510 | 3472 | 11.2 | 0.934 | 5.75 | 0 |
| 320 | 344 | 11590 | 308 | 11.1 | 1.08 | 6.1 | 0 |
| 340 | 344 | 11233 | 35 | 10.1 | 1.1 | 7.47 | 0 |
| 360 | 344 | 7399 | 1399 | 6.49 | 1.22 | 8.65 | 0.000744 |
| 380 | 336 | 4846 | 137 | 3.36 | 0.798 | 4.98 | 0 |
| 400 | 336 | 4937 | 16 | 3.28 | 0.97 | 5.37 | 0 |
| 420 | 336 | 6422 | 2 | 2.67 | 2.21 | 15.1 | 20.2 |

## What it shows

- **The machines are busy, so each needs less to do.** They wait for 11% of the time, and for work only 1.4%. The tasks get 9%. Bytes and the virtual
  machine take the rest: the worker 23%, the tunnel 17%, the kernel and other programs 20%, and the host 21%. The last two are not attributed
  further. The disks read 32.6 TB and wrote 22.6 TB, so nearly every input is read back from the disk, and every download is written to it.
- **There is no tail worth attacking.** The last machine ended 0.5 s after the 90% mark. Only the aligners have one, of 41 s, and the other phases hide
  it. Its machines were not slower, and only 4 of 34 ended with a repeat; they had run 9% more tasks. The last 20 s, with the global model, leave 20% of the cores without work.
- **Losses repeated 9.6% of the task time, and 17% of the bytes**, because the repeated tasks are mostly aligners (13,100 of 15,200). The burst of 32 alone caused about 7,300 repeats.
- **The failover cost about 2 s of idleness.** But the 60 s after it finished 240 tasks per second, against 490 over the run, and the repeats of the next loss
  were three times those of the other losses of 8. That fits the loss of homes, without proving it: the run has similar troughs at 40 s and 380 s.
- **The fleet moves in waves.** The tasks' share of the cores swings between 3% and 14% with a period of about 100 s, as all machines first fill their
  disks and then exchange the outputs. The cores are the limit in both parts, so smoothing it could gain at most the 8% of waiting during transfers.

A wrong guess: that stragglers or waiting would matter at this size, as the first run on 400 suggested (`full-campaign.md`). The goal of 0.80
times this makespan, 360 s, needs about two thirds of the gap to the estimated limit: fewer repeats, fewer moved bytes and a placement
that survives the failover together. Beyond that, only a lower cost per byte helps.

The rehearsal kept the worker directories on a disk that emulates power losses, and 33% of its cores' time went to the kernel and other programs, with the tunnel
among them. So the sampler got a column for the tunnel, and the run used the plain disk, since no lost worker returns during it. It therefore does not test the workers' syncs.
Both clusters together cost 98 core-hours.

## The second question: the new policy on 32 machines

The model of risk, the waves and the recovered homes were tuned in the simulator and with small objects on one machine, where a copy costs
no CPU time and a link is never slow. On one-core machines every copied byte competes with the tasks. Half of `full` on 32 workers writes
490 GB, which one machine's single disk and shared cores cannot show. So: is the new code slower than 0.5.0 without faults, and when five workers and the
scheduler lose power, do its copies save more than they cost? This is the smallest cluster for which there is a goal, and its runs rehearse the one on 400.

### The first answer: no gain

Commit `c6de5f77` alternated with 0.5.0 on the same machines, and always ran first. Every result was verified, and no surviving worker kept a file. Five workers
lost power for good after 22, 42, 62, 62 and 105 s, and the scheduler for 3 s after 82 s.

| Workload | Seconds: new | 0.5.0 | Moved, GB: new | 0.5.0 | Reruns: new | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| `joint` on 16, two seeds | 23.8, 22.8 | 22.0, 21.9 | 20.1, 17.0 | 17.8, 17.5 | 0 | 0 |
| Half of `full` on 32 | 135 | 129 | 279 | 286 | 0 | 0 |
| The same with the losses | 177 | 165 | 317 | 304 | 1,119 | 1,175 |

The new code lost all four pairs, by 4 to 8%. Without faults its cores waited during transfers for 8.2% of the time instead of 5.5%, and were busy for 95.5 s instead of 92.8.
The simulator shows no difference (144.7 against 144.4 s, four seeds). On one machine both make nearly the same system calls, except for 2.4 mounts per task, which
gave every task a constant working directory.

**Where the repeats come from.** Of 947 repeated aligners, 301 had run on a lost machine. Nearly all others followed the loss of 42 calls, each of which reads pieces of aligners
from all over its batch. A copy of a call's output costs under a hundredth of its loss, so it should have had one. In the simulator, the copies of 115 of 141 unprotected calls had been
requested, and waited behind the inputs of tasks, because a copy had its producer's priority. The costs there were fitted to these runs: 3.8 CPU seconds per GB at each end of a transfer, and 0.6 to store.

| Simulated change, mean of three seeds | Seconds | Moved per byte | Reruns |
|---|--:|--:|--:|
| None | 174.6 | 0.566 | 687 |
| Copies keep their space from a value of 10 instead of 500 | 174.8 | 0.561 | 689 |
| That, and a quarter of the price of congestion | 175.4 | 0.566 | 633 |
| A value of 30, and no price of congestion | 179.1 | 0.582 | 627 |
| A value of 10, and a tenth of the price for a copy to the consumer's home | 178.8 | 0.574 | 855 |
| Copies go first | 173.0 | 0.565 | 616 |
| That, a value of 30 and a quarter of the price of congestion | 175.1 | 0.569 | 430 |

My guess was that full disks refused the copies, and it was wrong. Even a third fewer reruns gain no time, because on these machines a copied byte costs as much as four written ones.
The last row also made `joint` with losses 3 to 4% slower. The run without faults takes 145 s, and the losses take 10% of the capacity, so no protection could bring 174.6 s below 161.
**Copies therefore cannot give 0.80 times the makespan of 0.5.0.** That needs a lower cost per byte, and [page-cache.md](page-cache.md) has what was tried for it.

## The third question: was that loss real?

Neither the simulator nor one machine shows the 4 to 8%, and the new code always ran first. Since then valuable copies go first, and probes on busy links no longer teach
false zones. So, on 32 machines again and with 0.5.0 first: is the tuned code still slower, and how far is it from 1.10 times its own run without faults if
each lost worker returns after 10 s with an empty disk? The answer decides whether the run on 400 machines is worth its cost yet.

### The answer: equal within the noise

Commit `b0b36542`, with the same times of the faults as above. Every result was verified, and no worker kept a file. 0.5.0 ran first, except in the second pair of `joint`.

| Workload | Seconds: new | 0.5.0 | Moved, GB: new | 0.5.0 | Reruns: new | 0.5.0 |
|---|---|---|---|---|---|---|
| `joint` on 16 | 18.8, 21.0, 17.7 | 21.7, 20.8, 19.4 | 16.2, 17.0, 15.5 | 17.8, 17.1, 15.3 | 0 | 0 |
| Half of `full` on 32 | 133, 127 | 137, 134 | 277, 274 | 285, 278 | 0 | 0 |
| The same with the losses | 160, 145 | 160, 151 | 325, 293 | 311, 311 | 885, 960 | 1,157, 895 |

In ten of the eleven pairs on both clusters the version that ran second was faster, whichever it was. So neither the earlier loss nor this gain is shown, and a comparison on
these machines must alternate the order too. The cause was not traced. I planned a third seed of `full`, and left it out because it could not change the answer.

With losses the new code takes 1.21 and 1.14 times its own run without them, and misses the goal of 1.10. It writes 25% more bytes, as 0.5.0 does within the noise.

| Use of the cores without faults, % in two runs | New | 0.5.0 |
|---|---|---|
| Tasks | 10.0, 10.6 | 9.9, 10.3 |
| Worker | 25.9, 26.0 | 25.9, 25.8 |
| Network tunnel | 17.3, 17.5 | 17.1, 17.3 |
| Kernel, other programs and the host | 38.9, 39.0 | 39.4, 39.1 |
| Waiting | 7.9, 7.0 | 7.7, 7.6 |

Nothing in this table has moved, so a run on 400 machines would not reach 0.80 of 0.5.0 by these means. What may still gain there are the larger plans and the homes that survive a
failover, which 32 workers do not need. Both clusters together cost 23 core-hours.

## The questions for release 0.6.0

Each needs machines with their own core, disk and link, because on one machine a moved byte costs a tenth of the CPU time, and all workers share one disk.

| Machines | Question | Goal |
|---|---|---|
| 16 | Is `joint` slower than with 0.5.0, as it was by 6% on one machine? How does it compare with TaskVine when two workers lose power? | No slower; three times TaskVine's speed with the losses |
| 32 | What does it cost half of `full` to write every merge to object storage? Exports have run only over loopback | 1.05 times the run without those results |
| The same 32 | What do five lost workers and a lost leader cost? These runs rehearse the next | 1.10 times the run without faults |
| 400 | Does the release finish `full` with the faults of [the first run](#the-run), with correct results and empty disks? Do its larger plans, and homes that survive a failover, gain what 32 workers cannot show? One run, beside one of 0.5.0 | 0.80 of 0.5.0 |

Workers had one core and `--disk-limit 6GiB`, with their directories on the plain disk. Times are those of `handoff run`. Unless noted, the results of each run
were verified on the machines, and a scan found no job's file on any worker, including the lost ones after their restart.

### `joint` on 16: no slower, and 2.4 times TaskVine's speed

The order of the versions alternated from seed to seed. The last row used 16 machines of the cluster of 32.

| Case | Commit | Seeds | Seconds | 0.5.0 | Ratio of medians | Moved, GB | 0.5.0 |
|---|---|---|---|---|--:|---|---|
| No faults | `e7764206` | 803 to 806 | 24.7, 22.3, 19.1, 21.7 | 23.7, 19.1, 22.7, 20.3 | 1.02 | 15.5, 16.6, 15.1, 15.3 | 16.6, 14.1, 17.2, 14.5 |
| Two lose power for good after 10 s | `e7764206` | 811 to 813 | 23.8, 29.8, 25.3 | 24.0, 26.2, 26.5 | 0.97 | 17.6, 18.8, 19.6 | 18.7, 18.8, 19.0 |
| No faults | `74e15ab0` | 831 to 834 | 19.8, 21.7, 18.8, 18.6 | 23.1, 20.2, 20.8, 21.8 | 0.91 | 15.6, 17.5, 15.0, 14.7 | 17.1, 15.6, 16.3, 15.6 |

The machines' first job took 23.3 s. A mistake in my script skipped the verification of two more pairs: 23.3 and 19.4 s against 20.2 and 23.8 s for 0.5.0.
The ranges overlap in every row, so these runs show no loss and prove no gain. The run that moved fewer bytes won seven of the eight pairs without faults.
With the losses the new code had 148, 155 and 133 reruns, against 186, 166 and 196. They start only 7 s after the power loss, at 0.7 leases, which is over a quarter of this job.

TaskVine 7.16.4 took 52.9, 50.6 and 53.6 s without faults on the first 16 machines, with seeds 801, 803 and 805. Its workers sent 64 GB, against 17 to 19 GB.
**With the two losses it finished none of four runs**, so the goal has no ratio. Its time without faults is 2.1 times ours with them.

| Settings besides `keep_lineage=true` and `keepalive-interval=2` | Outcome |
|---|---|
| None | Unfinished at 240 s |
| The debug log | The last task ended after 66 s. It was stopped after about 100 s |
| One task per core, and `immediate-recovery` | No task ended in the last 50 s of 118 |
| `temp-replica-count=2`, `transfer-temps-recovery`, and 10 transfers per source | No task ended in the last 38 s of 138 |

In the log, its manager noticed both losses at once and submitted recovery tasks. But 11 tasks stayed `RUNNING`, ten of them dispatched in the two seconds before the loss, and several workers
reported failed transfers from the lost ones. I did not determine whether TaskVine or our adapter is at fault.

### Half of `full` on 32: exports are free, and losses cost 9%

Commit `25dbe523` with three schedulers, and seeds 821 to 823. Each case ran once in each position of the order. The losses had the times of [the second question](#the-first-answer-no-gain),
the leader returned after 3 s, and each worker after 10 s with an empty disk. For the exports every merge's output was a result too, which makes 2,496 results of 15 GB.
MinIO ran on one machine with 8 cores and 32 GiB, over HTTP, and kept at most 1.7 of those cores busy on average.

| Case | Seconds | Over the run without faults | Of the medians | Moved, GB | Reruns |
|---|---|---|--:|---|---|
| No faults | 149, 138, 143 | | | 310, 278, 277 | 0 |
| Merges to MinIO | 145, 140, 142 | 0.97, 1.01, 1.00 | 1.00 | 278, 275, 265 | 0 |
| Five workers and the leader lost | 154, 155, 160 | 1.03, **1.12, 1.12** | 1.09 | 318, 296, 299 | 661, 648, 914 |
| The same with `74e15ab0`, seed 823 | 154 | | | 287 | 810 |

The exports meet their goal. The losses meet theirs only in the median: two of three seeds miss it, and the third owes its ratio to a slow run without faults.
They wrote 17 to 24% more bytes. 0.5.0 did not run on these 32.

### `full` on 400: correct, and 7% slower than 0.5.0

Commit `74e15ab0` ran first and 0.5.0 second, once each, on the same machines with seed 841 and the faults of [the first run](#the-run). **The goal of 0.80 is missed: the ratio is 1.07.**
After both runs `verify_results.py` printed `2400 of 2400 results correct`. The survivors' disks were empty within a second of the client's exit, and the 64 lost workers had emptied theirs
3 s after their restart. No file system grew by more than 5.8 GiB, sampled every 0.5 s.

| Figure | `74e15ab0` | 0.5.0 |
|---|--:|--:|
| `handoff run`, s | 494 | 462 |
| First task's start to last task's end, s | 484 | 449 |
| All busy time, on the cores that were alive, s | 295 | 294 |
| Repeated attempts | 20,942 | 12,851 |
| Repeated share of the tasks' run time, % | 12.0 | 7.9 |
| Outputs written, of 12.2 TB needed | 14.9 | 13.9 |
| Moved, TB | 8.45 | 8.45 |
| Read from disk and written to disk, TB | 34.2, 23.4 | 32.6, 22.4 |
| Peak on all disks, TB | 2.14 | 1.88 |
| Wait of a call for a core or its inputs: median and p99, s | 14, 82 | 19, 83 |
| Downloads without data for 5 s | 814 | 165 |

| Use of the cores until 90% of the machines were done, % | `74e15ab0` | 0.5.0 |
|---|--:|--:|
| Tasks | 7.9 | 8.5 |
| Worker | 20.7 | 22.6 |
| Network tunnel | 16.0 | 16.8 |
| Kernel, other programs and the host | 37.2 | 39.2 |
| Waiting for the disk | 1.4 | 1.6 |
| Waiting during transfers | 12.4 | 9.1 |
| Waiting for work | 4.5 | 2.2 |

Each cell below has the figure of `74e15ab0`, and then that of 0.5.0.

| From, s | Lost | Attempts | Repeats | Waiting during transfers, % | Waiting for work, % |
|--:|---|---|---|---|---|
| 0 | | 34,424; 35,051 | 0; 0 | 15.7; 9.6 | 6.3; 5.5 |
| 40 | 8 | 17,393; 14,680 | 1,086; 910 | **27.3**; 7.4 | 4.1; 0.0 |
| 80 | 8 | 12,576; 30,362 | 781; 700 | **23.8**; 8.6 | 1.4; 0.5 |
| 120 | | 16,701; 16,264 | 2,396; 334 | 13.9; 8.4 | 0.2; 0.1 |
| 160 | 32 | 28,576; 19,255 | 9,544; 6,227 | 8.1; 8.1 | 0.3; 0.0 |
| 200 | | 16,487; 22,891 | 1,676; 218 | 7.3; 7.1 | 0.1; 0.2 |
| 240 | The leader | **17,596; 6,168** | 103; 1 | 8.3; 12.7 | 4.1; 4.6 |
| 280 | 8 | 19,898; 18,496 | 2,467; 2,993 | 6.6; 7.6 | 0.0; 0.0 |
| 320 | | 17,614; 21,530 | 485; 323 | 5.8; 10.5 | 0.0; 0.1 |
| 360 | 8 | 19,758; 14,263 | 2,337; 1,130 | 8.0; 9.7 | 0.0; 0.0 |
| 400 | | 10,848; 10,761 | 64; 15 | 6.8; 8.8 | 0.0; 0.3 |
| 440 | | 6,438; 2,932 | 3; 0 | 10.7; 20.2 | 36; 57 |

The cores did the same amount of work in both runs, so the 35 s are idle time. One pair cannot separate the versions from the machines, whose runs vary by 15%, but it shows where to look:

- **The first 160 s.** The new code waited during transfers for 20% of that time, against 9%, and fell 17,600 tasks behind. It was the machines' first job, but so was the
  first run of 0.5.0 above, which waited for 9%. I did not trace the cause. This is the first thing to measure next.
- **It repeated 63% more attempts,** although on 16 machines it repeats fewer than 0.5.0. The burst cost 11,200 against 6,400, and 7,300 in the first run of 0.5.0. What a loss takes depends on the
  phase of the wave that it hits, and the two runs were in different phases. The disks also held 14% more at their peak.
- **The failover no longer causes a trough.** The 40 s around it had as many attempts as their neighbours, while 0.5.0 fell to under a third again. That fits the recovered homes.
- **The end had a tail.** From 465 to 477 s only 111 attempts finished. From about 175 s on, two machines' tunnels had dead links to some peers, in this run only, and most of the
  814 timeouts name them. They may explain the tail, but not the first 160 s.

The wrong guess was that larger plans would gain at this size: both versions moved the same bytes. The three clusters cost 7, 26 and 159 core-hours.
