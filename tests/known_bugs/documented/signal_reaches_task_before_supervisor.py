"""A tool exits with 0 on a SIGTERM that reaches the worker's supervisor later, and its truncated output is saved.

With --control, the supervisor gets its signal first.
"""

import os
import signal
from pathlib import Path

from scenario import IS_CONTROL, make_task, read_tree, run_scenario, wait_until


def show_bug(cluster):
    cluster.start_scheduler()
    worker_id = cluster.start_worker().process.pid
    children = Path(f"/proc/{worker_id}/task/{worker_id}/children").read_text().split()
    supervisor_id = next(int(child) for child in children if "supervisor" in Path(f"/proc/{child}/comm").read_text())
    id_path = cluster.directory / "id"
    wait = f"trap 'exit 0' TERM; echo $$ > {id_path}; while :; do sleep 0.1; done"
    command = f"echo first > out/x; if [ $HANDOFF_ATTEMPT = 1 ]; then {wait}; fi; echo second >> out/x"
    job_id = cluster.submit([make_task("write", command)])
    task_id = int(wait_until(lambda: id_path.exists() and id_path.read_text()))
    if IS_CONTROL:
        os.kill(supervisor_id, signal.SIGTERM)
    os.kill(task_id, signal.SIGTERM)
    cluster.wait_for_task(job_id, "write", "finished")
    os.kill(supervisor_id, signal.SIGTERM)
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    if (results := read_tree(cluster.directory / "results")) != {"write/x": "first\nsecond\n"}:
        return f"the job finished with {results}"


run_scenario(show_bug)
