# The scheduler's memory at 2 million tasks

## Problem

With 2 million tasks from JSON Lines on 4,000 emulated workers, the scheduler's peak was 5.2 GiB. The goal was half.

jemalloc's profiler works once the program is linked dynamically. With it on a quarter of the job, and with the sizes of the structures:

| Item | MB before | Change | MB now |
|---|--:|---|--:|
| The graph and its indexes | 1,100 | None | 1,100 |
| The core's table of objects | 1,080 | 32 bytes each instead of 56, and 4 more apart. Pages of released objects return to the kernel | 690, falling towards 80 |
| Journaled rows of objects, at the end | 930 | A chunk of 10,240 bytes and its reference counts took a block of 12,288 | 770 |
| A snapshot's buffer, at the end | About 700 | It is written in parts. A group still needs it whole | 0 |
| A snapshot's copy of the task rows | 160 | None: references to rows outlive commits, so they cannot be copied on write | 160 |
| Tables by task, and the plan | About 750 | None | 750 |
| Replicas, attempts and requests of 4,000 full workers | About 700 | None | 700 |
| A revision of the serial order, for seconds | About 600 | It holds the consumers once, and its free pages are returned | About 450 |

These gains are calculated, not measured one by one.

## Result

| Job | Before | Now |
|---|--:|--:|
| 2 million tasks, after the submit, without workers | 2,841 MiB | 2,473 MiB |
| 2 million tasks on 4,000 workers | 5,319 MiB, for the whole job | 4,199 MiB, for its first 45% |
| 200,000 tasks on 400 workers, side by side | 630 MiB | 520 MiB |

**The goal is missed.** The busy machine did not finish the large job within the time of a measurement. From 700,000 finished tasks on, the resident memory
stayed at 3.9 GiB, because released pages made up for the new rows. The graph, the rows and the tables by task alone have 2.4 GiB. Half
therefore needs a stored format in which the tasks of JSON Lines share their templates, and commands that are not in memory.

## Options

| Option | Result |
|---|---|
| Allocate the table of objects in chunks, and free those | Not built. The core holds references to entries across calls, and a rerun would leave them dangling. A released page reads as zero, so no code has to know of it |
| Release every page that is zero | Not built. It would split the huge pages of the objects in use, so a block of 2 MiB keeps its pages until seven eighths are zero |
| Map the graph's file | Not built. The event loop would wait for the disk |
| Purge the allocator after long background work | The wrong guess was that an idle thread kept 500 MB. The peak only fell from 4,277 to 4,199 MiB, together with the revision's smaller copy |
| `dirty_decay_ms:0` | 800 MiB against 835 on a quarter of the job. Dropped: workers would fault in every buffer anew |
