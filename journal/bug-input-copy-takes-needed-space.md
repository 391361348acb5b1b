# The copy of an input can take space that a task or a job needs

**Found by** a tester, which is a model, in the [copies of inputs](bug-task-writes-to-replica.md). **Open.**

**How it shows.**

- A long task without an overlay reads an upload of 45% of the disk limit. Another job's upload of 20% is refused until that task ends, and the job fails after 5 minutes.
- A `rerun = "never"` task without a `disk` hint runs twice if it needs the space of its copy, or if it writes to an input of over an eighth of the free space, which gets no copy.

**Cause.** The worker grants a copy when it prepares the attempt, and cannot take it back. The scheduler does not know of it.

| Option | Rejected on paper, because |
|---|---|
| Give an input that cannot be recomputed only half of the space | Only a lease would guard its saved bytes, and lost data is worse than a failure. A smaller input would still block a larger upload |
| Replace an unchanged copy with a link when space is short | A task that has the file open keeps its blocks, and sees another inode at the next open |
| Let the scheduler book the copies that fit | It would make the other job wait instead of fail, and needs a change of the protocol |

**Tests.** `input_copy_blocks_other_jobs.py` and `never_writer_without_hint_runs_twice.py` in `tests/known_bugs/worker`.
