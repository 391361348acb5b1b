# Memory compaction made a worker verify a reference again

**Found by** a run of CI on a loaded machine, in which `test_reference_is_read_a_few_times_for_many_tasks[default-file]` measured 7 reads
against a bound of 5.5. [An earlier failure](intermittent-tests.md#a-reference-that-was-read-for-every-task) had an inferred cause.

**Cause.** A probe mapped eight files of 20 MB as the worker does, and read `/proc/self/pagemap` every 30 ms. In 31,200 checks during
which `pgmigrate_success` stood still, no page was missing. During one burst of proactive compaction, with 80,000 migrated pages,
runs of 32 pages left the mappings nine times in 0.3 s, three times for one file. They had no migration entries, so `pagemap` shows them exactly as it shows
evicted pages. The same machine had migrated 4.6 million pages in its first nine minutes. The worker must verify a file again after
that, so it was right, and the bound holds only while the kernel leaves the pages alone. **The failing run itself has no counters, so it
is an inference that this caused it.** Exhausted inotify instances would have the same effect, but 25 of 1,024 were in use.

**Fix.** The test keeps its bound. A job that exceeds it is repeated if the kernel's counters of migrated or evicted pages have
changed meanwhile, and the test fails if the eighth still does. The results are checked in either case.
