"""A memfd that no process maps is not charged to the `memory` of its task.

With --control, the task allocates the same bytes on its heap, and is killed.
"""

import sys

from scenario import IS_CONTROL, make_task, run_job, run_scenario

PROGRAM = """
import os, time

descriptor, chunks = os.memfd_create("data"), []
for _ in range(300):
    chunk = b"x" * 1_000_000
    STATEMENT
time.sleep(8)
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    program = PROGRAM.replace("STATEMENT", "chunks.append(chunk)" if IS_CONTROL else "os.write(descriptor, chunk)")
    task = make_task("allocate", [sys.executable, "-c", program], outputs=[], results=[], memory="50MB")
    run_job(cluster, [task], exit_code=None)
    if cluster.get_status(1)["state"] == "finished":
        return "a task with memory=50MB kept 300 MB for 8 s and succeeded"


run_scenario(show_bug)
