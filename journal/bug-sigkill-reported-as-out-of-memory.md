# Any SIGKILL was reported as out of memory after an unrelated kill

Known from a review by a model.

**Cause.** The worker compared the kill count of the whole machine, and its message stated a guess as a fact.

**Fix.** It reads the count of its own memory cgroup, so under Slurm or systemd the kills of other jobs do not count. The message says
what was observed.

**What cannot be fixed.** The kernel names the victim only in its log and in a tracepoint, which need privileges. A kill inside the same
cgroup within 0.5 s still gives the outcome `out_of_memory`, and the next value of `memory`.

**Test.** `tests/faults/test_out_of_memory_reports.py`.
