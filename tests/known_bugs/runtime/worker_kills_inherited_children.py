"""A worker sends SIGKILL to processes that no task has started, here the scheduler.

A start script runs the scheduler in the background and the worker as its last command. `bash -c` executes that command
in its own process, as `exec` does, so the scheduler becomes a child of the worker. With --control, another command
follows the worker's, and the shell remains the parent of both.
"""

import os
import shlex
import signal
import time

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict, wait_until


def is_running(process_id):
    try:
        with open(f"/proc/{process_id}/stat") as file:
            return file.read().rpartition(")")[2].split()[0] != "Z"
    except FileNotFoundError:
        return False


with Cluster() as cluster:
    id_path = cluster.directory / "scheduler.pid"
    scheduler_command = shlex.join(map(str, cluster.get_scheduler_arguments()))
    worker_command = shlex.join(map(str, cluster.get_worker_arguments("worker")))
    script = f"{scheduler_command} & echo $! > {id_path}; sleep 2; " + (
        f"{worker_command}; true" if IS_CONTROL else f"exec {worker_command}"
    )
    shell = cluster.start_process("script", ["bash", "-c", script])
    scheduler_id = int(wait_until(lambda: id_path.exists() and id_path.read_text(), 10, "the scheduler's process id"))
    time.sleep(1)
    assert is_running(scheduler_id), cluster.read_log("script")
    time.sleep(5)
    is_scheduler_running = is_running(scheduler_id)
    print(cluster.read_log("script"))
    os.killpg(shell.pid, signal.SIGKILL)
exit_with_verdict(
    not is_scheduler_running,
    f"4 s after the worker's start, and without any task, the "
    f"scheduler is {'running' if is_scheduler_running else 'dead'}",
)
