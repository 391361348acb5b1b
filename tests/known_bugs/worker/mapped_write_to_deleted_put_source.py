"""A write through a mapping after `handoff put` goes unnoticed if the source is then deleted.

With --control, the source stays, and the task fails.
"""

import sys

from scenario import IS_CONTROL, make_task, run_job, run_scenario

PROGRAM = """
import mmap, subprocess
with open("f", "w+b") as file:
    file.truncate(2)
    mapping = mmap.mmap(file.fileno(), 2)
mapping[0] = 97
subprocess.run(["handoff", "put", "x", "f"], check=True)
mapping[1] = 98
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    (program := cluster.directory / "fill.py").write_text(PROGRAM)
    command = f"{sys.executable} {program}" + ("" if IS_CONTROL else "; rm f")
    results = run_job(cluster, [make_task("fill", command)], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return f"the job finished with {results}"


run_scenario(show_bug)
