# `--only` without `--resume` reran current upstream tasks

**Found by** a tester (a model). docs/resume.md says that `--only` works without `--resume` and uses the current results upstream. It
recomputed them, and failed if one of those tasks was random.

**Cause.** Only `--resume` made a plan from the results directory.

**Fix.** The job is planned as a resume once its own results are known to be absent. It still overwrites nothing, takes over no held
job, and runs the checks that it names. A result that a changed variable or file may have outdated is recomputed without a question.

**Test.** `test_only_without_resume_uses_current_results_upstream`. `test_rejected_rerun_leaves_intact_results_current` used the bug to
get a rerun, and now reads an output that is not a result.

**Cost.** The command reads the upstream results, and needs its client or collector until they are uploaded.
