# The Slurm script changed the variables that tasks inherit

Found by a tester, which is a model. After `export prefix=cohort7`, tasks got `prefix=/scratch/handoff-NODE`.

**Cause.** An assignment to an exported variable changes the environment. The script assigned `prefix`, `job`, `directory` and
ten other common names. Its `set -euo pipefail` likewise changed an exported `SHELLOPTS`.

**Fix.** Every variable and function has the prefix `_handoff_`, and the worker's subshell restores the three options.
`env -i` with a saved environment would put credentials on a command line.

**Test.** `test_tasks_get_the_exported_variables_unchanged` exports every lower-case word of the script.

**Cost.** Longer names in the script.
