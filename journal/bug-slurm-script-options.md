# The Slurm script refused worker options and queried another job

**Found by** a tester (a model), with mocks of Slurm's commands. `--cpus`, `--memory`, `--name` or `--idle-timeout` ended the
allocation. A worker that was submitted from an element of an array asked `squeue` for that element.

**Cause.** The script always added those options, and trusted inherited `SLURM_ARRAY_*` variables.

**Fix.** Its options are defaults. The array's variables are used only if they have the job's own id, which alone is ambiguous.

**Cost.** None. It was not run on a real Slurm.

**Test.** `tests/integration/test_slurm_script.py`. Its mock `squeue` used to expect the id `7_2` from job 8 too.

**`--directory`** was still refused, because the script added its own. That is now a default too. The script never removes a directory that
was passed, as it may hold the user's files. Test: `test_directory_among_the_worker_options_is_used_and_not_removed`.
