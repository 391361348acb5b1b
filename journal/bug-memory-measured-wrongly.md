# `memory` killed a task for pages that it mapped twice, and missed another

Testers, which are models, found these. The tests are in `tests/integration/test_memory_measurement.py`.

| Case | Cause | Fix |
|---|---|---|
| 100 MiB, mapped three times, exceeded 200 MB | The proportional size was read only for several processes | It is also read if there is shared memory |
| 400 MiB passed a limit of 100 MB after the main thread's `pthread_exit` | `/proc/PID` then shows no memory | A live thread is read |
| An unprivileged worker charged nothing to a process that is not dumpable | Only root can read its proportional size | The largest resident size of such a process is a lower bound of the task's memory |
| 80 MB in six such forks exceeded 200 MB | The first fix of the previous case added up their resident sizes | The same |

The lists of open files and of mappings had the second mistake too, which hid such a writer from `handoff put` and from the disk meter.

**Cost.** The slower measurement, within its share of CPU time, for a single process with shared memory.
An unprivileged worker undercounts a task that spreads its memory over several processes if some are not dumpable
(`undumpable_processes_exceed_memory`). Without their page tables, the last two cases look the same.
