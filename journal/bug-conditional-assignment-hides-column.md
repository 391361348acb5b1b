# An assignment that may not run hid the use of a column

**Found by** a tester (a model). After `if false; then platform=ONT; fi`, `${platform:-ILLUMINA}` took the default, because
`columns` did not list the column and the job was not refused.

**Cause.** An assignment counted for the rest of its scope, even from a branch, a loop, a function, a pipeline or a background list.

**Fix.** `ShellBranches` tracks whether every path to an expansion has an assignment. An `if` with `else` and a `case` with `*)`
count if all their branches assign.

**Test.** `ShellBranchesTest`. The case `case x in x) lane=1 ;; esac` of `VariableUseTest` expected the bug, and now has the pattern `*`.

**Cost.** Calls of functions are not followed, so `$NAME` after `init` is a use although `init` assigns the name. So is one
under a second `if` with the same condition.
That matters only for a column that is not listed or has several values, and `env.NAME = ""` overrides it.

**What failed.** Testers (models) found these mistakes.

- The rule refused `if a; then lane=1; else exit 1; fi; echo $lane` and `if a && lane=$(b); then echo $lane; fi`. A path now ends at `exit`,
  `return`, `break` and `continue`, and `then` and `do` start from the success of their condition. That applies only after some assignment,
  so a misread `exit` cannot hide a use by itself. Test: `FollowsExitsAndOutcomesOfConditions`.
- A plain `$NAME` under `set -u` first needed no assignment on every path, as the shell fails there. But that ends only the subshell in
  `echo "$(echo $sex)"` or in a tested pipeline, so the task succeeded with an empty value. A list of such contexts missed pipelines
  over several lines, `x=$(...) || ...` and functions. The exemption is removed. Test: `ExpansionWhoseFailureIsIgnoredIsUse`.
- The argument in `echo $(date) exit` ended a path, and a comment after `&&` ended its list. Test: `AssignmentThatMayNotRunLeavesUse`.

**Open.** `assignment_after_cd_is_refused`, found by a tester (a model). `cd in && sample=$(ls); echo $sample` is refused, although 0.4.0 accepts it:
if `cd` fails, the shell continues without the assignment. The message gives the remedy. No fix was tried.
