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
