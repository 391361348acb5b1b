# Private files, and cleanup under Slurm

## Any local user could read the workers' data

0.2.0 created its directories with mode 0755. The file functions in `src/base/file.h` now default to 0600 and 0700, so a
new call site is private unless it asks otherwise. Results ask for the umask, because groups share them.

A process-wide `umask(077)` would have been shorter, but tasks inherit it, and it does nothing for the directories that
0.2.0 made. Each start therefore tightens handoff's own entries. It leaves the directory itself alone if that has other
entries, another owner or the sticky bit, because `--directory /scratch` must not lock out the other users of `/scratch`.

## `scancel` left the worker's data on the node

The default drain of 60 s outlasted `KillWait`, 30 s, and SIGKILL then also ended the script that would have removed the
directory. The script now reads `KillWait`. The worker drains for half of it and is killed after two thirds, and the rest
is for the removal.

Slurm signals every process of the job, which caused two more faults. A task that died of that SIGTERM used a retry, and
the launcher of `run --local` died before it had removed its cluster. `tests/packaging/test_slurm.py` uses a real Slurm.
