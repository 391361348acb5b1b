"""A resume keeps a result on tmpfs that a program has modified through a shared mapping.

tmpfs never write-protects a mapped page, so a write after the first access changes no time of the file.
With --control, the program uses write(2).

Duration: 3 s
"""

import mmap
import os
import tempfile
from pathlib import Path

from scenario import IS_CONTROL, exit_stack, make_task, read_tree, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    results = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="handoff-test-", dir="/dev/shm")))
    arguments = ["run", cluster.write_job([make_task("t", "printf AAAA > out/x")]), "--results", results, "--resume"]
    cluster.run(*arguments)
    with (results / "t/x").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = ord("A")
        cluster.run(*arguments)
        if IS_CONTROL:
            os.pwrite(file.fileno(), b"C", 0)
        else:
            mapping[0] = ord("C")
    cluster.run(*arguments)
    if read_tree(results) != {"t/x": "AAAA"}:
        return f"--resume exited with 0 and kept {read_tree(results)}"


run_scenario(show_bug)
