# The page cache

## Problem

Joint took 26 to 32 s on 16 one-core virtual machines, and the workers were busy for 22 to 25 s of it. Each wrote 2.6 GB
and received 1.0 GB. A profile of one worker during shuffle had 28% of the busy time in one kernel function,
`post_alloc_hook`, which is the first touch of a new page. The guests report free blocks of 2 MiB to the host, which takes
them back and must supply them again. Independent writes as much as joint in a third of the time, partly because it
deletes early and reuses its pages.

160 files of 6 MiB on 15 machines at once, each synced after its last write. Seconds per GB, as median (range):

| | Write | Read |
|---|---|---|
| Pages stay cached | 2.5 (1.5 to 3.3) | 0.1 |
| `POSIX_FADV_DONTNEED` after each file | 0.9 (0.4 to 1.4) | 0.5 (0.3 to 0.8) |
| The same, with `POSIX_FADV_WILLNEED` before the read | | 1.0 (0.6 to 1.5) |
| `O_DIRECT` | 0.7 (0.3 to 1.3) | 0.6 (0.2 to 1.2) |

So here a byte of fresh cache costs as much as three reads from the disk. `placement.md` had dismissed this after one run
with a cgroup limit. One run cannot show it: the makespan follows the slowest machine and varies by 3 s. The workers' mean
busy time varies much less, and we compared by that.

## A fixed limit

The worker evicts the least recently used replicas beyond a limit. Inputs of attempts are pinned. Variants alternated on
the same machines, and every run was verified.

| Joint, seeds 17 to 20 | Seconds | Mean busy seconds | Read from disk per worker, GB |
|---|---|--:|--:|
| No limit | 26.2, 26.3, 22.6, 24.7 | 18.9 | 0 |
| 500 MiB | 23.3, 22.1, 23.9, 24.9 | 17.4 | 2.8 |
| 250 MiB | 23.9, 24.6, 23.9, 22.4 | 17.4 | 3.9 |
| Adaptive (chosen) | 21.7, 23.1, 23.0, 29.4 | 17.7 | 0.5 |

| Seeds 12 and 13, 20 minutes earlier | Joint, s | Mean busy | Shuffle, s | Mean busy |
|---|---|--:|---|--:|
| No limit | 27.8, 25.5 | 21.6 | 30.5, 28.0 | 23.2 |
| 1,200 MiB | 23.7, 24.1 | 19.0 | | |
| 500 MiB | 23.8, 23.7 | 18.7 | 26.3, 27.7 | 20.0 |

The gain shrank as the machines aged. After 50 runs one guest had about 1 GB free in blocks too small to be reported,
which stay cheap. The 29.4 s was not traced; that build still had the false stragglers of `cpu-bound-workers.md`.

## The adaptive limit

A fixed limit would harm ordinary machines, where a page costs far less than a disk read. So the worker measures both when
its idle replicas first exceed 512 MiB:

- If a read costs more than half of what a fresh page costs over a reused one, the limit rises by a quarter, and the
  worker measures again when it gets there. Nothing is evicted.
- Otherwise it evicts, and raises the limit by the evicted bytes times that ratio. As in ski rental, it then spends as much on
  memory as on reads, and a long job ends up with the whole cache.

| Measurement | Result |
|---|---|
| Memory: touch 16 MiB of anonymous huge pages twice | **Failed.** The first one showed 1.6 to 3.6 s/GB, but most later ones 0, even in a new process. The kernel's per-CPU list probably returned the probe's own huge pages |
| Memory: write a temporary file of 16 MiB twice (chosen) | Up to 3.6 s/GB. It takes the same path as a task's output |
| Disk: the best of 4 buffered reads of 1 MiB | **Failed.** 0.5 to 4.1 s/GB on a busy core, so most workers never evicted |
| Disk: the best of 12 direct reads of up to 4 MiB (chosen) | 0.1 to 1.1 s/GB |

Two details made no measurable difference on joint (seeds 14 to 16; the chosen rules took 22.5, 24.7 and 27.2 s, with
18.7 s busy):

| Change | Seconds | Mean busy |
|---|---|--:|
| The limit does not grow with evictions | 26.0, 24.8, 25.6 | 18.8 |
| A replica that was just sent is evicted last instead of first | 25.2, 28.3, 24.5 | 19.0 |

Not measured: physical machines, and the full campaign, whose workers fill their memory anyway.

## Transfers, in 0.3.0

Cache copies are not synced, and dirty pages cannot be dropped. On the test machines, per thread:

| | GB/s | CPU seconds per GB |
|---|---|---|
| Buffered write into fresh pages | 0.23 to 0.55 | 1.8 to 4.5 |
| Buffered write into pages that were just freed | 0.8 to 4.1 | 0.25 to 1.2 |
| `O_DIRECT` write | 1.9 to 4.2 | 0.02 to 0.2 |
| `O_DIRECT` read | 2.1 to 4.2 | 0.05 to 0.3 |

Always using `O_DIRECT` would make an ordinary machine write and read every cache copy that it could have kept in memory.
So transfers bypass the cache exactly when the limiter's measurement has made it evict. One run each, with 0.2.0's scheduler:

| | Buffered: s, mean busy s | `O_DIRECT`: s, mean busy s |
|---|---|---|
| joint | 25.4, 20.7 | 23.4, 19.7 |
| shuffle | 38.4, 23.4 | 25.4, 20.4 |
| fleet (buffered: also without evictions) | 61.2, 125 | 63.3, 136 |

Fleet waits for its links, so it gains nothing. Three further changes followed from joint with the new scheduler:

| Change | Result |
|---|---|
| Buffered downloads are written in 64 KiB instead of 1 MiB | Large writes take large folios, which are fresh even if small free pages exist. They cost the slowest workers that did not bypass the cache 2.6 to 4.3 s. The mean for the disk threads fell from up to 1.7 s to at most 0.8 s |
| Probe with two large writes | **Failed.** The second often got fresh pages too. In one run 9 of 16 workers never evicted, and were busy for 24 s against 22 s |
| Probe with a large write against a small one (chosen) | 20.7 to 22.9 s busy, against 20.3 to 23.1 s with only small writes: no gain in the mean. Kept, because a worker that misses the cost becomes the slowest |
| The limit grows only for a replica that is evicted repeatedly | No measurable gain. It keeps the cache from growing for data that is read once |

On machines that had run many jobs, 0.2.0 hardly evicted and was busy for 17.4 to 22.7 s. The new worker, whose probe
sees the large blocks, read 2 to 3 GB more from the disk there and was not cheaper.

A last comparison on 16 other machines did favour the chosen probe and limit. Joint, two runs each:

| Variant | Seconds | Mean busy seconds |
|---|---|---|
| Chosen | 29.8, 28.8 | 21.4, 21.7 |
| 0.2.0's probe and growth | 38.1, 29.9 | 24.3, 23.0 |
| Chosen, and inputs as hard links instead of an overlay | 31.1, 28.1 | 21.6, 22.0 |
| Chosen, and consumers always before roots (one run) | 34.5 | 22.4 |

## A smaller cache, and only while the CPUs are busy

[worker-profile.md](worker-profile.md) still showed up to 6 s of fresh pages per worker. The cache peaked at 1.1 to 1.3 GB despite
the limit of 512 MiB. The figures are the workers' mean busy seconds on joint, from two clusters side by side. Rows of one
seed ran in turn.

| Seed | Variant | Mean busy | Peak cache, GB |
|--:|---|---|---|
| 2 | Before | 24.2, 24.4, 23.8, 21.6 | 0.9 to 1.3 |
| 2 | 128 MiB, with a constant in place of the probe | 20.7, 20.8 | 0.5 |
| 3 | The same | 20.6, 19.8, 20.5, 19.2 | 0.5 |
| 3 | The constant with 32, 256 and 512 MiB | 21.0, 19.5; 20.9, 20.3; 22.7, 20.7 | 0.5; 0.7; 0.9 |
| 3 | 128 MiB with the probe | 22.7, 20.8 | 1.0 |
| 4 | The constant | 20.8, 19.3, 21.3, 19.7 | 0.6 |
| 4 | A probe that subtracts the last file's upper quartile. **Failed** | 23.0, 21.0, 21.3, 21.0, 22.4, 21.0 | 1.3 |
| 4 | A probe that subtracts the lowest lower quartile from the highest upper one (chosen) | 20.8, 19.5, 20.7, 19.9 | 0.9 |

Each 2 MiB of a probe costs either 0.1 to 0.6 or 2.3 to 5.7 s/GB. The last file, which had been the baseline, often got fresh pages
too. Two of the last four runs let deletes lower a raised limit (chosen), and two evicted down to 128 MiB at once. They did not
differ, and the first keeps a cache that is already paid for.

Evictions buy CPU time with disk time. On one machine with a shared disk and on 8-core machines the CPUs are mostly idle, so the
limiter now waits until they are 75% busy:

| Workload | Evicts regardless, s | Only with busy CPUs, s |
|---|---|---|
| fleet on one machine with a contended host. The first column also has 512 MiB and four connections. 0.2.0 took 8.0, 6.0, 5.6 | 6.8, 6.0, 4.8 | 5.7, 5.1, 4.7 |
| joint on that machine: **slower**, but the host was contended | 7.7, 5.0, 4.4 | 8.8, 6.0, 4.7 |
| joint again, on a quiet host: no difference. 0.2.0 took 4.2, 5.1, 5.1 | 3.6, 4.3, 3.8, 3.8, 4.0, 4.1 | 2.9, 4.4, 3.8, 4.0, 4.2, 3.9 |
| large-objects on that machine: no gain | 12.4, 10.6, 11.6 | 12.9, 11.5, 11.8 |
| fleet on 8 machines with 8 cores: 22 against 3.5 GB of disk reads per worker | 60 | 65, 45 |

All changes together, with one connection per thread ([transfer-design.md](transfer-design.md)), on machines that had run about 50 jobs:

| | Joint, s | Mean busy | Shuffle, s | Mean busy |
|---|---|--:|---|--:|
| After | 26.3, 24.6, 26.5, 24.1, 24.0, 23.2 | 21.0 | 31.2, 27.5, 23.7, 26.2 | 22.2 |
| Before | 26.5, 29.5, 26.2, 25.5, 25.4, 27.8 | 22.4 | 29.6, 30.4, 25.0, 26.8 | 23.7 |
| 0.2.0 | 25.4, 25.5, 31.9, 24.9, 25.0, 26.2 | 20.8 | 39.7, 36.3, 26.6, 27.0 | 23.5 |

There 0.2.0 hardly evicts, and fits its 1.5 GB into pages that stay cheap. A probe with only small writes, like its own, did not
reproduce that: the workers still read 4.4 GB, and joint took 33.4 and 28.9 s.

**Two later comparisons with 0.2.0 showed no lead.**

- On 16 new machines, joint took 37.0 (their first job), 31.5, 28.4 and 29.0 s against 31.6, 30.1, 30.7 and 29.1 s. After the first
  job, workers were busy for 22.6 against 21.9 s. That difference is steal time, whose cause we did not find.
- On one quiet machine, fleet took 4.7, 5.8 and 4.4 s against 4.6, 5.0 and 4.3 s, as means of two runs with seeds 101 to 103. Repeats
  of the second seed moved 0.42 to 0.44 bytes per byte against 0.40, which points to placement.

## Without a probe

In 0.4.0 two conditions replace the probe and the check for busy CPUs. The kernel's `page_reporting_order` says whether the host
takes free pages back, and the disk's busy time whether reading again is affordable. The limit is 128 MiB per CPU. A replica that
was evicted four times is left to the kernel.

### Which rule

Mean busy seconds on joint, on 16 one-core machines. Rows of one block alternated. The machines drifted between blocks.

| Variant | Mean busy |
|---|---|
| 0.3.0's rule | 27.6 (the first run of the block), 25.6 |
| **Always 128 MiB, with the changes of [task-inputs.md](task-inputs.md) and [empty-slots.md](empty-slots.md)** | 24.9, 23.9 |
| The same, with a first read of 4 KiB, so that readahead reaches large folios sooner. **No gain** | 24.3, 24.9 |
| That with 400 MiB | 25.3, 26.2 |
| That with 32 MiB and 16 KiB | 25.8, 24.3 |
| 32 MiB and huge pages, see below | 25.2, 26.5 |
| | |
| With the timeline planner: no evictions while the disk is 50% busy. The cache peaked at 1.3 to 1.6 GB | 21.6, 21.9, 20.5 |
| **The same with 90%**, and 0.9 to 1.0 GB | 21.1, 18.4, 21.3 |
| 0.3.0 | 23.0, 21.8, 23.7 |

| Workload | Variant | Seconds | Mean busy |
|---|---|---|---|
| compute | 0.3.0's rule, which seldom evicts here because the CPU is idle | 67.5 | 28.0 |
| | **Evictions**, and attempts staged in advance | 59.5 | 26.2 |
| | Staged in advance, no evictions, and nice 10 for the file threads | 71.1 | 33.2 |
| half of full | **128 MiB** | 180 | 162 |
| | 2,000 MiB, which halves the disk reads | 182 | 171 |
| fleet, 8 x 8 cores | No evictions | 64.5, 38.5, 39.9 | 106, 98, 90 |
| | 128 MiB up to 50% | 41.0, 40.4, 49.6 | 129, 88, 86 |
| | 128 MiB up to 90% | 40.3, 71.9, 50.3 | 105, 87, 83 |
| | **1 GiB up to 90%** | 43.0, 44.6, 47.5 | 96, 77, 75 |
| joint on one machine | No evictions | 3.7 to 4.0 | |
| | 128 MiB up to 50% | 3.3 to 3.9 | |

Fleet's placement varied too much between runs to rank these by time. The new rule was not measured on a machine with free page
reporting and a slow disk, or with a host that supplies pages cheaply, where the probe would have declined to evict.

### Huge pages: failed

A loop dropped 15 files of 1 to 20 MB, verified them and read them once more. Busy seconds per GB, as the median of 8 machines:

| Verification | |
|---|--:|
| Without the drop | 0.24 |
| `read` | 0.43 |
| `POSIX_FADV_WILLNEED`, then `read` | 1.18 |
| `MADV_HUGEPAGE` and `MADV_POPULATE_READ` on a mapping, then `read` | 0.31 |
| The same, but hashing the mapping | 0.25 |

So I expected to save 1.5 s per worker on joint. The kernel's work did fall: mapping, readahead, unmapping and eviction took
1.0 s instead of 1.6 s, and the tasks' reads 0.44 s instead of 0.69 s. But the first access to the pages took 1.0 s more. The loop
reuses its huge pages at once. A worker leaves them free for a while, and only blocks of that size are reported to the host.
Small folios come from fragments that stay cheap. Joint was busy for 23.2 and 24.5 s, against 22.3 and 23.0 s for 0.3.0, and
hashing the mapping took 24.8 s twice. Loading through a mapping without huge pages was the worst, at 25.5 and 26.2 s.

Next-use hints from the scheduler were not built. Every larger cache cost more than it saved, so a hint could keep few replicas.

## What next-use hints could gain

We replayed the cache events of 8 one-core workers. The figures are the GB of inputs that a worker reads from the disk, with the
present eviction order and with Belady's, which knows every later use.

| Limit, MiB | 128 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|
| joint | 4.2, 3.5 | 3.2, 2.3 | 1.7, 1.3 | 0.9, 0.9 |
| half of full | 27.8, 24.8 | 24.8, 20.2 | 21.7, 16.7 | 14.5, 11.2 |

At about 0.4 s per GB, perfect hints would save 1 to 2% of the busy time. The reads follow from the size of the cache.

## At least eight replicas

On large-objects one replica often exceeds the limit, so it was evicted after its sync and read again at once. The limiter now keeps
the last eight. Seconds for `large-objects --link-rate 100` on a shared 32-core machine, with seeds 1 to 3 in rotating order:

| Variant | Seconds |
|---|---|
| Before | 12.5, 13.7, 10.6 |
| **At least eight replicas** | 9.4, 11.7, 8.5 |
| No limit | 9.4, 12.2, 8.7 |
| `--no-sync` | 7.8, 9.1, 6.4 |
| TaskVine, which does not sync | 8.5, 10.6, 7.0 |

A series in a fixed order beside other load showed a gain of only 0.7 to 1.0 s. The jobs write 10.0, 11.5 and 8.3 GB, and 16 `dd`
processes took 6.7 and 7.9 s for 10 GB. So the remaining distance to TaskVine is the syncs. Fleet was not measured again.

## Sixteen replicas per CPU

On fleet a worker with 8 idle CPUs and 32 GiB still read 12 to 15 GB from its disk. Eight aligners write about 10 GB together, so
those pages are allocated before anything can be evicted. The limiter then evicted all but 1 GiB, just before the merges read it.

A check for busy CPUs was not restored, because evictions also shortened compute, whose CPUs are idle. Instead the minimum count now
grows with the CPUs. Sixteen of joint's replicas are about 100 MB, so its limit stays as it was: it was busy for 17.2 and 18.0 s,
against 16.4 to 18.5 s. One batch of fleet's cohorts on 3 machines with 8 cores, in rotating order. Each cell has the seconds and the
GB that a worker sent:

| Seed | 1 | 2 | 3 | 4 | 5 | Median | Read from the disk, GB |
|---|---|---|---|---|---|--:|---|
| Eight replicas | 24.0; 4.3 | 18.4; 3.7 | 24.7; 4.3 | 21.5; 4.2 | 19.9; 3.6 | 21.5 | 5.4 to 9.0 |
| **Sixteen per CPU** | 18.9; 4.0 | 17.7; 3.8 | 19.4; 4.3 | 19.6; 4.4 | 25.1; 4.7 | 19.4 | 0 |
| `--no-sync` | 25.8; 4.6 | 18.5; 4.1 | 16.7; 4.1 | 17.1; 4.2 | 18.3; 3.5 | 18.3 | 0 |

The worker's threads fell from 26 to 20 s, and its tasks rose from 20 to 23 s. The ratio of the medians to `--no-sync` fell from 1.18
to 1.06, against a goal of 1.05. That figure is uncertain: the first `--no-sync` run was the machines' first job, and the one loss moved
29% more bytes. Over seeds 2 to 5 the ratio of the means is 1.16, against 1.20. Eight machines were not measured.

## The first second of a job

With 16 workers on one disk, independent read 4 to 6 GB back although the disk was always busy. The first measurement of the disk's
load averaged over the time since boot, and held for a second. The workers wrote gigabytes in that second, and evicted them.

The measurement now restarts when a worker gets its first large replica. With `--link-rate 100`, five seeds from 421, in rotating
order and at a load average of over 100. Each cell has the median seconds with their range, and the mean GB read:

| Variant | independent | joint |
|---|---|---|
| 0.3.0 | 8.7 (8.0 to 14.3); 0.1 | 10.5 (8.6 to 15.5); 2.1 |
| Before | 15.0 (7.2 to 20.4); 6.1 | 10.9 (10.7 to 11.1); 1.4 |
| **With the restart** | 9.5 (6.3 to 15.1); 2.2 | 9.8 (7.6 to 10.0); 0.2 |
| No evictions | 8.6 (7.1 to 18.7); 0 | 9.1 (7.6 to 9.3); 0 |

It was not measured with a disk per worker. There it changes only that first second, and only if the disk is then over 90% busy.
