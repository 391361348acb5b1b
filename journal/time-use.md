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
