# The stored form of a job graph

## Problem

The graph goes from the client to the scheduler, is stored beside the journal, and is read again at every restart. The
full workload has 200,000 tasks, 1.9 million objects and 3.4 million inputs, and its JSON Lines file has 131 MB. Submit
and restart must each take at most 3 s, and the scheduler must stay under 1 GiB.

## Options

| Option | Assessment |
|---|---|
| Send the job file and compile it in the scheduler | Not built. Every restart would pay the compile time (0.7 s for the full workload, 8 s at ten times), and sheets and files are on the client |
| One Protocol Buffers message per task | Not built. It needs an allocation per string, about 8 million, and then a second copy into flat arrays |
| Store only the TOML templates and match inputs on demand | Not built. The scheduler needs edges in both directions anyway, and JSON Lines would need a second representation |
| **Flat arrays, stored as they are in memory** | Chosen |

## Design

`GraphData` is twelve arrays behind a header with a magic number and the version (1), followed by an XXH3-128.

- A TOML array has one template with its command. A task is 24 bytes plus 4 per variable.
- Objects have no records. Tasks with equal outputs share one output list, and an object is a position in its task's list.
- An input is 5 bytes: the object, and a mask of the producer's axes that are directories in its path. Paths are built on demand.
- Consumers, producers and the topological order are derived in `parse`, so they need no validation.
- Fingerprints are stored, because a graph for `--resume` lacks the inputs of its skipped tasks.

## Measurements

`job_graph_benchmark FILE`, on a 32-core machine that was busy with builds (load average 24 to 37). Three runs at the
full size and one at ten times. The TOML job is `bench/job_graph/campaign.toml`.

| Job | Stored | `serialize` | `parse` | `build_task_spec` per task |
|---|---|---|---|---|
| Full, JSON Lines | 70 MB | 0.06 s | 0.14 to 0.16 s | 1.3 to 1.5 µs |
| Full, TOML | 26 MB | 0.02 to 0.03 s | 0.08 to 0.11 s | 2.2 to 2.6 µs |
| 10x, JSON Lines | 708 MB | 0.72 s | 2.0 s | 1.9 µs |
| 10x, TOML | 262 MB | 0.26 s | 1.2 s | 2.2 µs |

`build_task_spec` was timed in task order with one reused message, which is its best case.
