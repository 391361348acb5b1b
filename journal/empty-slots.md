# The time between two tasks

## Problem

On compute, a slot of a one-core worker was empty for 52 to 64 ms between two tasks. The worker staged an attempt in advance only
after one that had run for less than 200 ms, and the scheduler queued few attempts behind long ones.

## Choice

The worker always stages one attempt per CPU behind the running ones, up to a quarter of its memory in inputs. Their
verification does not expire, so at the start it only checks that their pages have stayed in memory. It starts the next command
before it wakes the threads that hash the outputs.

## Measurements

compute on 16 one-core virtual machines, one run each. A temporary log line gave the milliseconds from `waitid` to the next
`execve`, for the attempts that were staged by then. The last column is from the tasks' own logs, for all gaps below 300 ms. It
includes the start of the program and the waits for inputs.

| Variant | Staged, of 1,346 | Mean | Median | All gaps: mean, median |
|---|--:|--:|--:|---|
| Before | | | | 64, 50 |
| Staged in advance, with one queued attempt added to 0.3.0's policy | 1,084 | 5.8 | 4.3 | 25, 7.3 |
| The same, with time slices of 0.1 ms for the event loop and the task threads. **No gain** | 1,029 | 5.8 | 4.1 | 29, 7.4 |
| Also nice 10 for the file threads, and no evictions | 968 | 4.4 | 3.2 | 24, 6.6 |
| **The timeline planner, and the command starts first (chosen)** | 1,220 | 5.6 | 3.4 | 15, 5.8 |
| The same, with `SCHED_BATCH` for the file threads. **No gain** | 1,187 | 6.4 | 3.4 | 17, 6.0 |

So the mean misses the goal of 5 ms by 0.6 ms. A lower priority would reach it, but it delays the hash of the outputs, for which
consumers wait: with nice 5, joint took 31.3 and 31.4 s against 27.1 and 30.1 s, although that build also hashed from mappings.

On joint the core is saturated and tasks take 0.1 s. A staged attempt starts after 9 ms there. Four in ten queued attempts were
still being staged at the exit, and took another 220 ms, most of it for reading evicted inputs.

## File threads wait for the start

Posting the start first did not make it run first: the file threads preempted the task thread and its child. They now wait until
the latest command has been executed, for at most 10 ms. Milliseconds from `waitid`, for about 590 staged attempts of 700, in two
alternating runs of compute with 8 cohorts on 8 one-core machines. These machines were faster than those above.

| Variant, each adding to the last | Mean to the start's effect | To the task thread | To `execve` | Median to `execve` |
|---|--:|--:|--:|--:|
| Before | 1.05 | 1.69 | 3.22 | 2.44 |
| Inputs are unpinned with the sandbox's removal, so no evictions begin at the exit | 0.57 | 1.20 | 2.88 | 1.80 |
| **The file threads wait** | 0.53 | 0.63 | 1.29 | 0.79 |

On joint and half of full with 0.3.0's scheduler the mean is now 2.4 ms, but only 44% of the attempts were staged by the exit.
