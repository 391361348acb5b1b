# Both copies of an input file ended on one machine

- **Found by:** A tester (a model).
- **Symptom:** A restarted worker's copy was deleted although the other two shared a machine, whose loss failed the job.
- **Cause:** Garbage collection and evictions ignored `machine_id`, and two copies always counted as enough.
- **Fix:** The only copy on a second machine has an eviction cost. Copies that share a machine get a third elsewhere, on a disk of
  which an eighth stays free. Small ones may also take an eighth of the free space. Third copies are evicted when a worker cannot
  claim a task without their space, when a heartbeat shows that attempts grow into the last eighth, and after a kill for space.
  They are recognized by their holders, so a restart of the scheduler changes nothing.
- **What failed:** The first version left half of that disk free, whatever the file's size. Another tester (a model) lost a file of
  4 KiB beside 37 MiB of free space. The second version had no margin, and a third tester (a model) showed that third copies filled
  the only GPU worker, whose task then waited for the end of the other job, or was killed for space three times. The third version
  therefore left half of the disk free again for large objects, and the loss of the first machine lost those.
- **Tests:** `InputFileKeepsACopyOnASecondMachine`, `InputFileGetsCopyOnSecondMachineThatIsOverHalfFull`,
  `ThirdCopiesLeaveSpaceForATask`, `ThirdCopyTest`.
- **Cost:** One more transfer for such an object, and another at most every 30 leases after an eviction. A task that exceeds its
  reservation and fills that eighth between two heartbeats is killed once for space, without using a retry.
