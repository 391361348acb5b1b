# A worker that started on a full file system counted as small

- **Found by:** A tester (a model).
- **Symptom:** Another program had filled the file system when the second worker started. An output with `rerun = "never"` was read
  with one copy, at once. Without `--disk-limit` the worker also stayed small after the space was freed.
- **Cause:** The scheduler knew only the most space that the worker had ever had, and the default limit was computed once.
- **Fix:** `Hello` also has the limit that the worker would have on an empty file system. A `never` task whose output a task reads stays
  `saving` while only that would fit the second copy. The default limit rises to 90% of the free space whenever that is more.
- **Tests:** `test_full_disk_at_start.py`.
- **Cost:** The scheduler cannot tell whether the other files will go. So it waits for one absence timeout per worker, as for a suspended
  peer, and the task then finishes with the event `single_copy`. A scheduler restart starts that time again.
- **Rejected on paper:** Taking the file system's size as the size of the disk. Drains, takeovers and failures for space would then
  wait for space that may never have existed.
- **Input files:** Another tester (a model) showed that `submit` still returned with one copy of a `[files]` entry, because the fix covered
  only `never` outputs. An upload now waits for that space too, within the same timeout per worker. So `submit` can take 10 minutes longer,
  once, if the file exceeds the free space that the only peer has ever had.
