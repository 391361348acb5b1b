# The Slurm script deleted files behind a mount, and left the data of crashed nodes

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a worker crash, its `rm -rf` emptied a data directory that a task had mounted. After a node crash,
the worker's directory stayed for ever. The last element of an array took another element's end time, and exited at
once.

**Cause.** `rm` crosses bind mounts. Only the script's own trap removed its random directory. That element's job id is
the whole array's.

**Fix.** If a mount lies below the directory, the script deletes around it. Each script locks its directory, and removes
the unlocked ones of its user and node. It asks `squeue` for its own element.

**Test.** `test_slurm_script.py::test_files_behind_a_mount_survive_the_cleanup` and
`test_next_allocation_removes_only_the_directory_of_a_crashed_one`; their fixture checks the time limit.

**Cost.** Empty directories stay while a mount does. Directories that the script of 0.4.0 left have other names, and are
not removed.
