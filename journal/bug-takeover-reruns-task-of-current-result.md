# After a takeover, a task reruns for a result that is current (open)

- **Found by:** A tester (a model). `tests/known_bugs/history/k30_takeover_reruns_task_of_current_result.py` shows it.
- **Cause:** A task is either skipped, so that the client uploads its results, or runnable. One whose other output is needed is
  runnable, and is adopted. If a rerun then reads its delivered result, the only source is another run of that task.
- **Not tried:** A fix needs uploads of single outputs of a runnable task, with a rerun as the fallback if no client is attached.
  The bug costs time, and the results stay right.
