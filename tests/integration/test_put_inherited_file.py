"""`handoff put` of a file that the calling shell has open for writing."""

import sys

from harness import read_tree
from test_background_processes import make_tasks
from test_harmless_exit_codes import STARTED


def test_put_waits_for_a_writer_but_not_for_its_own_readers(start_cluster, tmp_path, results):
    (tmp_path / "write.py").write_text("import time\nopen('started', 'w')\ntime.sleep(2)\nprint('b')\n")
    program = f"{sys.executable} {tmp_path}/write.py"
    commands = {
        "writer": f"exec 3> table; echo a >&3; {program} >&3 & {STARTED}; handoff put x table",
        "readers": "exec > table; echo a; echo b; handoff put x table | cat | cat",
    }
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(make_tasks(commands)), "--results", results)
    assert read_tree(results) == {f"{name}/x": "a\nb\n" for name in commands}


def test_concurrent_puts_do_not_wait_for_each_other(start_cluster, results):
    commands = {
        "programs": "handoff put x table & handoff put y ./table; wait $!",
        "subshells": "(handoff put x table | cat; true) & (handoff put y table; true); wait $!",
    }
    commands = {name: f"exec > table; echo a; {command}" for name, command in commands.items()}
    tasks = make_tasks(commands, outputs=["x", "y"], results=["x", "y"], background_timeout="30s")
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {f"{name}/{output}": "a\n" for name in commands for output in "xy"}
