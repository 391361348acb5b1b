# Mirror copies lacked the protection of the output that they replaced

- **Found by:** A tester (a model).
- **Symptom:** After mirroring had released an output with `rerun = "never"`, a signal or a drain deleted the second copy of what
  derived from it, without verifying the other. Both copies could also stay on one machine. One loss then failed the job.
- **Cause:** Drains, evictions and replication asked only whether the object's own producer can rerun.
- **Fix:** They share `is_irreplaceable`, which in a job that mirrors also follows the deleted ancestors.
- **Tests:** `test_signaled_worker_keeps_its_mirror_copy`, `test_drain_verifies_the_remaining_mirror_copy`,
  `MirrorCopiesReturnToASecondMachine`.
- **Cost:** In such a job, each of these decisions walks the object's deleted ancestors.
