# Large assignments made the scheduler close a worker's connection in a loop

**Found by** a tester (a model). Four gathers with assignments of 40 MB went to one worker over a link of 200 Mbit/s: 160 disconnects
in 140 s, and no start.

**Cause.** Nothing limited the bytes of the assignments in flight, and the server closes a connection with too much unsent output.

**Fix.** The core refuses an assignment while the worker's unstarted ones exceed 8 MiB. The server's limit is 128 MiB, which is above
that plus the largest assignment.

**Cost.** Tasks with such assignments start one after the other on a worker.

**Test.** `AssignmentTest.LargeAssignmentsWaitForStartOfEarlierOnes`.
