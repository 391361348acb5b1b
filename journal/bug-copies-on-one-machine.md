# Both copies of an input file ended on one machine

- **Found by:** A tester (a model).
- **Symptom:** A restarted worker's copy was deleted although the other two shared a machine, whose loss failed the job.
- **Cause:** Garbage collection and evictions ignored `machine_id`, and two copies always counted as enough.
- **Fix:** The only copy on a second machine has an eviction cost. Copies that share a machine get a third elsewhere, on a disk that
  stays half free. Beyond that, the third copies of live jobs may take an eighth of its free space. Third copies are evicted when a
  worker cannot claim a task without their space. They may return once any task starts, or after 30 leases. They are recognized by
  their holders, so a restart of the scheduler changes nothing.
- **What failed:** The first version left half of that disk free, whatever the file's size. Another tester (a model) lost a file of
  4 KiB beside 37 MiB of free space. The second version had no margin, and a third tester (a model) showed that third copies filled
  the only GPU worker, whose task then waited for the end of the other job, or was killed for space three times.
- **Undone, copies up to 7/8 of a disk:** They were evicted when a heartbeat showed that attempts grew into the last eighth, and after
  a kill for space. A tester (a model) found three regressions:
  - A `rerun = "never"` task without a hint, which wrote 35% of a disk, was killed before the next heartbeat and ran twice.
  - A task that fitted at 87% evicted all copies. They did not return, and one lost machine failed their job.
  - Where other tasks started, the copies returned and were evicted once per lease: 486 MiB in 20 s for 40 MB of files.

  The eviction after a kill lost files too, in the simulator: the retry's estimate exceeded the disk, so it did not start, and the
  copies stayed away. Evicting fewer copies would still lose those, and only an eviction before every task of unknown size would
  prevent the kill, which leaves a busy worker without third copies. So the limit is half of the disk again, and neither event evicts.
- **What remains:** Larger objects get no third copy on a disk that is over half full, so the loss of the first machine loses them
  (`half_full_machine_gets_no_large_copy`). A task without a hint that needs about half of the disk or more can be killed for space
  beside third copies. If its new estimate exceeds the disk, the retry waits until the cluster is idle.
- **Tests:** `InputFileKeepsACopyOnASecondMachine`, `InputFileGetsCopyOnSecondMachineThatIsOverHalfFull`,
  `ThirdCopiesLeaveSpaceForATask`, `ThirdCopyTest`. No test covers the return after 30 leases.
- **Cost:** One more transfer for such an object, and another after each eviction.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
