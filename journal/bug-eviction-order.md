# Evictions took a held job's last copy before a cache copy

- **Found by:** A tester (a model).
- **Symptom:** Another job or a drain needed space that a cache copy could have given, and the only copy of a held
  output went.
- **Cause:** Evictions ordered droppable replicas by size or next use alone.
- **Fix:** `EvictionCost` ranks replicas for the core and the policy. Costly ones go only if that frees enough, and
  never for a drain.
- **Tests:** `test_eviction_takes_a_cache_copy_before_a_held_output`.
- **Cost:** A worker that is full of held outputs evicts them only once it has no running task. A first version moved
  costly replicas without evicting them, and two objects then displaced each other without end; an object that has lost
  a copy is now not moved until a task starts.
