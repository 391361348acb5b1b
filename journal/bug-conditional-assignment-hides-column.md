# An assignment that may not run hid the use of a column

**Found by** a tester (a model). After `if false; then platform=ONT; fi`, `${platform:-ILLUMINA}` took the default, because
`columns` did not list the column and the job was not refused.

**Cause.** An assignment counted for the rest of its scope, even from a branch, a loop, a function, a pipeline or a background list.

**Fix.** `ShellBranches` tracks whether every path to an expansion has an assignment. An `if` with `else` and a `case` with `*)`
count if all their branches assign. A plain `$NAME` under the `-u` of a string command keeps the earlier rule, because the shell
fails there if the variable is unset.

**Test.** `ShellBranchesTest`. The case `case x in x) lane=1 ;; esac` of `VariableUseTest` expected the bug, and now has the pattern `*`.

**Cost.** Calls of functions are not followed, so `${NAME:-...}` after `init` is a use although `init` assigns the name.
That matters only for a column that is not listed or has several values, and `env.NAME = ""` overrides it.

**What failed.** A tester (a model) found two mistakes.

- The rule refused `if a; then lane=1; else exit 1; fi; echo $lane` and `if a && lane=$(b); then echo $lane; fi`. A path now ends at `exit`,
  `return`, `break` and `continue`, and `then` and `do` start from the success of their condition. That applies only after some assignment,
  so a misread `exit` cannot hide a use by itself. Test: `FollowsExitsAndOutcomesOfConditions`.
- `set -u` fails only the subshell in `echo "$(echo $sex)"`, in `<(...)` and in a pipeline that is a condition, so the task succeeded with an
  empty value. Those expansions now need an assignment on every path. A tested pipeline is recognized within one line.
  Test: `ExpansionWhoseFailureIsIgnoredIsUse`.
