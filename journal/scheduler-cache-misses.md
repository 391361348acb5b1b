# The state machine at scale: polling, scans and cache misses

## Problem

With 0.5.0, 200,000 tasks on 10,000 emulated workers never finished, and a task cost the event loop 415 µs in a job of 2 million. Once
the durable holders had an index, the first job advanced at about 600 tasks per second. It had 163,000 tasks done after 178 s, with a
lease of 60 s so that the workers could connect.

| Share of the event loop, before these changes | 10,000 workers | 400 workers, state machine only |
|---|--:|--:|
| `retry_transfers`, which opened every source of every worker again | 25% | Under 1% |
| `start_transfers` | 12% | 21% |
| Changes to the policy: finished downloads, new objects | 9% | 18% |
| Dispatch and assignments, with the task's specification | Under 4% | 21% |
| Workers' frames in the core | 6% | 16% |
| Deleting replicas | Under 4% | 7% |
| Scans of all workers in each tick | About 13% | Under 1% |
| Sockets | 17% | |

## Method

All runs shared 32 virtual Xeon cores with builds, at a load average of 45 to 170. Two identical runs differ by up to 25% in CPU time,
so each pair below ran at the same time, once. Most use a throwaway driver: the state machine with fake workers in one thread, on a
virtual clock, with the scheduler's CPU time counted apart. `perf` unwinds the static program only if it is linked with `--eh-frame-hdr`.

## The least that a task could cost

With 400 workers, no function has over 8%, and most samples are on loads. A small loop measured, in a table of 1 GiB:

| | Small pages | Huge pages |
|---|--:|--:|
| A read that depends on the last one | 491 ns | 235 ns |
| Independent reads | 131 ns | 39 ns |

A task of the `full` graph has about 18 inputs, 9.5 outputs and 5 to 7 transfers. It must touch an estimated 200 cold cache lines: 6 per
output, 5 per input and 7 per transfer. That is 8 µs if all misses overlap, and 50 to 100 µs if none does. The state machine ends at
128 to 150 µs, so it still has several times the necessary misses, and overlaps only some.

## Options

| Change | Gain by itself |
|---|---|
| Heaps with lazy deletion in place of B-trees, waiters inside their request, no polling of a queue that awaits its source, and one condition per worker for delayed prefetches | 225 to 205 µs per task with 80 workers; none with 2,000, where the driver's clock rarely polls. `retry_transfers` fell from 25% of the real loop with 10,000 workers to under 5%. Simulated makespans: 0.98 to 1.02 |
| Preloads in stages for frames, changes, worklists, inputs and paths | 209 to 180 µs with 40,000 tasks, and 266 to 247 µs with 2 million |
| Huge pages for the whole heap, through `MALLOC_CONF` | 245 to 212, 180 to 170, and 247 to 230 µs. **Not kept**, see below |
| Huge pages for the graph and the tables of tasks and objects | Not measured by itself |
| Measuring the pool once per batch of joins and losses, and scanning at most 10,000 workers per second | The driver's joins of 4,000 workers: from about 400 ms to about 100 ms |
| Adding a job's tasks and the readers of a reference over several turns | The longest turn with 2 million tasks: from 436 to about 330 ms |

Together, and with the waves and the model of risk that came in between, the driver's state machine went from 198 to 128 µs per task for
200,000 tasks, and from 258 to 150 µs in the first quarter of 2 million on 4,000 workers. Fewer transfers per task are part of that: 5.2
against 6.4, and 4.3 against 6.4. With the I/O threads too, the real loop went from 269 to 112 µs, in runs that were 90 minutes apart.

## What failed

- **Extent hooks that call `madvise`** gave only the scheduler a heap of huge pages, because jemalloc reads its option `thp` before the
  arguments. Both runs with 10,000 connections then hung. In the one that was examined, five threads waited for jemalloc's own mutexes. The hooks are in ea192356.
- **The heaps were expected to halve the cost of transfers.** They removed instructions, but the misses stayed the same.
- **Preloading 36 requests per worker** took 11% of the time. In a large fleet, a visit starts one or two downloads, so it now preloads six.
- **One queue per worker** without grouping by source was rejected on paper. In a shuffle, each freed stream would move all requests of a
  pair between the two ends. So requests are still per object, and queued per source.

## What is left

- The cost per task is not a third of that of 0.5.0 in the state machine. The next steps are fewer lines per transfer: the download inside
  its replica's entry, a worker's hot fields together, and no request before a prefetch can start. Building and serializing messages, 9%, could leave the loop.
- Memory is unchanged. `Object` and `ObjectRow` take about 100 bytes per object, or 1.9 GB for 2 million tasks.
- Allocating the policy's tables and `JobModel::refresh` are not sliced, and exceed 250 ms with 2 million tasks.
- 10,000 workers split each group into 50 parts, which doubles the transfers. That is most of their longer time.
- After the loss of 30% of the workers, choosing further copies took 44% of the state machine's time for 30 s.
