# A skipped `never` task rejected a rerun that had not caused its skip

- **Found by:** A tester (a model).
- **Symptom:** After the loss of a worker, the rerun of a non-reproducible task failed, because a `rerun = "never"` task without any attempt "was computed" from its bytes.
- **Cause:** `find_never_descendant` counted every committed consumer.
- **Fix:** A skipped `never` task counts only if each absent entry of its inputs may change. Otherwise it stays skipped, and no rollback passes through it.
- **Tests:** `SkippedNeverTaskTest`. The simulator's checker requires that such a skip has an absent entry at the end, in place of unchanged inputs.
- **Cost:** None known.

Rolling the skip back like any other was not built: the inputs of a `never` task and of its descendants are not kept for a rerun.
