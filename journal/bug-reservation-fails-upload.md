# A small job fails for space beside another job's first task

- **Found by:** `faults --optional-outputs --seed 83000012`. A job of 32 kB failed on disks of 9.6 MB.
- **Cause:** The other job's task had neither a hint nor an estimate, so it reserved a whole small disk while its job had booked nothing. That was the only disk that
  could protect an input file. The stall's search took the running job for too small to matter, and then the waiting one for deadlocked.
- **Fix:** A copy does not count as blocked while a worker will have its space once its attempts have ended. The same already held for a ready task.
- **Test:** `StalledCopyTest.InputFileWaitsForTheReservationOfAnotherJob`.
