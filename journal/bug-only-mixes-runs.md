# `--only` left results of different runs of a random step

**Found by** a code review (a model). `--only train` and then `--only test` delivered results of two splits. Only `run` warned.

**Cause.** The plan did not look at results that no selected task descends from.

**Fix.** Intact results of other arrays give their ancestors expected digests, with or without `--resume`. If an ancestor that has
to run is not known to be deterministic, the command is refused and names the arrays to add. Adding them automatically was rejected:
it replaces results that the user has not asked for, and the paths are claimed before the plan.

The first attempt protected only current results. The failed job invalidates the digest, so the second command saw none, and mixed.

**Cost.** `--only` of a step whose output has a date fails until it has `rerun = "equivalent"` or its descendants are selected. Each
result of the job costs a `stat`.

**Test.** `test_only_does_not_mix_runs_of_a_random_ancestor`. It and its neighbors replace two tests of the warning. Five tests that
used `--only` to outdate results now move those away during the command, and the seeded resume test adds the named arrays.

**What failed.** A tester (a model) found these in the first version. `test_rerun_beside_other_results.py` covers them.

- Any reader of a log made its producer count as varying, so `--only` was refused for results that do not descend from the log. The
  scheduler's digest included the logs if the submitted graph read one, so it was not comparable between selections either. It now
  covers only the declared outputs, and a log counts only for what descends from it. A digest of release 0.4.0 that includes logs
  does not match: that job fails once, and the next names the arrays to add.
- A changed variable took the protection from a result although the user had not chosen `--rerun-env`. Now only that choice does.
- A rejected rerun raised the revision of the digest, so a job that delivered nothing outdated intact results. The unknown digest now
  keeps the revision: the task is known to vary, and its descendants are outdated only once it has to run.

Jobs that run at the same time have [their own rule](bug-concurrent-only-jobs-mix-runs.md).
