# Both copies of an input file ended on one machine

- **Found by:** A tester (a model).
- **Symptom:** A restarted worker's copy was deleted although the other two shared a machine, whose loss failed the job.
- **Cause:** Garbage collection and evictions ignored `machine_id`, and two copies always counted as enough.
- **Fix:** The only copy on a second machine has an eviction cost. Copies that share a machine get a third elsewhere, on
  a disk that stays half free. Beyond that, the third copies of live jobs may take an eighth of its free space.
- **What failed:** The first version left half of that disk free, whatever the file's size. Another tester (a model) lost a file of
  4 KiB beside 37 MiB of free space. The second version had no margin, and a third tester (a model) showed that third copies filled
  the only GPU worker, whose task then waited for the end of the other job, or was killed for space three times.
- **What remains:** Larger objects get no third copy on a disk that is over half full, so the loss of the first machine loses them
  (`half_full_machine_gets_no_large_copy`). A full fix lets queued tasks and growing attempts evict third copies. It was not tried,
  because the policy's eviction on an idle worker may also take the last copies of a held job.
- **Tests:** `InputFileKeepsACopyOnASecondMachine`, `InputFileGetsCopyOnSecondMachineThatIsOverHalfFull`,
  `ThirdCopiesLeaveSpaceForATask`.
- **Cost:** One more transfer for such an object.
