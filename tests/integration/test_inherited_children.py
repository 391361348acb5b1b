"""A worker leaves the processes alone that a start script has begun before `exec handoff worker`."""

import os
import signal
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, wait_until


def read_state(process_id):
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0]


@pytest.mark.parametrize("launcher", ["", "setsid"])
def test_inherited_child_survives_tasks_a_pause_and_the_exit(start_cluster, tmp_path, launcher):
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "2s"])
    script = f'{launcher} sleep 300 & echo $! > {tmp_path}/child; exec "$@"'
    cluster.launchers["worker-0"] = ["bash", "-c", script, "bash"]
    worker = cluster.start_worker()
    child_id = int((tmp_path / "child").read_text())
    child = os.pidfd_open(child_id)
    try:
        cluster.run("run", "--array", "1", "--", "true")
        job_id = cluster.submit([{"name": "t", "command": f"echo $$ > {tmp_path}/task; exec sleep 300"}])
        task_id = int(wait_until(lambda: (tmp_path / "task").exists() and (tmp_path / "task").read_text()))
        cluster.kill_scheduler()
        wait_until(lambda: read_state(task_id) == "T", "the task is paused")
        cluster.start_scheduler()
        cluster.run("cancel", job_id)
        worker.process.terminate()
        assert worker.process.wait(TIMEOUT_SECONDS) == 0
        assert read_state(child_id) == "S"
    finally:
        signal.pidfd_send_signal(child, signal.SIGKILL)
        os.close(child)
