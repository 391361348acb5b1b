"""A process group that is under 250 ms old survives a kill of both the worker and its supervisor.

It then runs beside the task's next attempt. With --control, the group is 2 s old.
"""

from pathlib import Path

from scenario import IS_CONTROL, holds_within, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker()
    [supervisor_id] = [
        pid for path in Path(f"/proc/{worker.process.pid}/task").glob("*/children") for pid in path.read_text().split()
    ]
    process_ids, survived = f"{worker.process.pid} {supervisor_id}", cluster.directory / "survived"
    script = "sleep 2; " if IS_CONTROL else ""
    script += f"kill -STOP {process_ids}; kill -KILL {process_ids}; sleep 2; touch {survived}"
    cluster.submit([make_task("task", f"setsid --fork --wait sh -c '{script}'")])
    worker.process.wait(60)
    if holds_within(survived.exists, 5):
        return "a process of the task ran 2 s after its worker's death"


run_scenario(show_bug)
