# After a partition of the scheduler, a copy of a worker's directory replaced the original

- **Found by:** A tester (a model).
- **Symptom:** The copy reconnected first. The original's attempts ran again, and it was refused from then on.
- **Cause:** The original's silence was measured from its last message, although the scheduler could not have heard it.
- **Fix:** While no worker may be declared lost, the copy's first Hello after a gap starts the wait anew, once per silence. Waiting
  for the end of that state would not do: it lasts while all workers are silent, so an only worker could never join after a reboot.
- **Test:** `DeparturesTest.CopyOfTheDirectoryWaitsForTheOriginalAfterAPartition`.
- **Cost:** After a reboot of all workers beside a running scheduler, those with attempts or replicas join 1.2 leases and 1 s later.
