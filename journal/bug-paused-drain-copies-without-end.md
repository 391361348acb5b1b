# A paused drain copied one object without end

- **Found by:** A tester (a model).
- **Symptom:** After `worker drain` of one of two full workers, neither the job nor the drain ended, and gigabytes were
  transferred.
- **Cause:** The stall evicted a second copy from the draining worker at no cost, and replication restored it there,
  because a paused drain counts as a holder.
- **Fix:** `can_drop_replica` treats a paused drain like any other holder.
- **Tests:** `test_paused_drain_does_not_copy_an_object_back_without_end`.
- **Cost:** The job needs the `disks_full` step to evict that copy.
