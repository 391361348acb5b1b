"""A task that is interrupted together with its worker has its truncated output saved.

scancel and preemption send SIGTERM to every process of a worker's allocation. The task is a Python program with the
common handler that calls sys.exit(), so that its `finally` blocks run. A second worker is available. With --control,
only the worker process gets the signal.
"""

import os
import signal
import sys
import time
from pathlib import Path

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until

LINE_COUNT = 60


def list_descendants(process_id):
    lists = Path(f"/proc/{process_id}/task").glob("*/children")
    children = [int(word) for path in lists for word in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


with Cluster() as cluster:
    cluster.start_scheduler()
    worker = cluster.start_worker("first")
    id_path = cluster.directory / "task.pid"
    (cluster.directory / "tool.py").write_text(f"""
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *arguments: sys.exit())
with open("{id_path}", "w") as file:
    file.write(str(os.getpid()))
with open("out/lines", "w") as file:
    for index in range({LINE_COUNT}):
        print(index, file=file)
        time.sleep(0.1)
""")
    client = cluster.start_job(f"""
[files]
"tool.py" = "tool.py"

[tasks.produce]
inputs = ["files/tool.py"]
outputs = ["lines"]
results = ["lines"]
command = "{sys.executable} in/files/tool.py"
""")
    task_id = int(wait_until(lambda: id_path.exists() and id_path.read_text(), 30, "the task's start"))
    cluster.start_worker("second")
    time.sleep(1)
    descendants = list_descendants(worker.pid)
    names = [Path(f"/proc/{process_id}/comm").read_text().strip() for process_id in descendants]
    assert task_id in descendants and "task-supervisor" in names, names
    worker.send_signal(signal.SIGTERM)
    if not IS_CONTROL:
        for process_id in descendants:
            os.kill(process_id, signal.SIGTERM)
    exit_code = client.wait(120)
    print(cluster.read_log("job"))
    result_path = cluster.directory / "job-results/produce/lines"
    line_count = len(result_path.read_text().splitlines()) if result_path.exists() else None
exit_with_verdict(
    exit_code == 0 and line_count != LINE_COUNT,
    f"run exited with {exit_code}, and the result has {line_count} of {LINE_COUNT} lines",
)
