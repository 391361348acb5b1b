# A small job fails for space beside another job's first task

- **Found by:** `faults --optional-outputs --seed 83000012`. A job of 32 kB failed on disks of 9.6 MB.
- **Cause:** The other job's task had neither a hint nor an estimate, so it reserved a whole small disk while its job had booked nothing. That was the only disk that
  could protect an input file. The stall's search took the running job for too small to matter, and then the waiting one for deadlocked.
- **Fix:** No jobs count as deadlocked while an attempt without an estimate runs. A job that exceeds the pool still fails at once.
- **Rejected:** Two narrower fixes stood side by side: that rule for small disks only (`bd77d2ad`), and no search for a copy's space while a reservation covers it (`e8d6ce63`).
  Each passed both tests. Neither covered `faults --speculate --seed 21600784`, where a ready task failed for a reservation of 14 MB on a disk of 99 MB.
- **Tests:** `StalledCopyTest.InputFileWaitsForTheReservationOfAnotherJob`, `WholeDiskReservationTest` and `GuessedReservationTest`.
