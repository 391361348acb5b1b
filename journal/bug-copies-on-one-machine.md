# Both copies of an input file ended on one machine

- **Found by:** A tester (a model).
- **Symptom:** A restarted worker's copy was deleted although the other two shared a machine, whose loss failed the job.
- **Cause:** Garbage collection and evictions ignored `machine_id`, and two copies always counted as enough.
- **Fix:** The only copy on a second machine has an eviction cost. Copies that share a machine get a third elsewhere, on
  a disk that has the space for it.
- **What failed:** The first version left half of that disk free, whatever the file's size. Another tester (a model) lost a file of
  4 KiB beside 37 MiB of free space. The margin was unnecessary, as the third copy makes one of the other two evictable.
- **Tests:** `InputFileKeepsACopyOnASecondMachine`, `InputFileGetsCopyOnSecondMachineThatIsOverHalfFull`.
- **Cost:** One more transfer for such an object.
