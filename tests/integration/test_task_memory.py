"""A task is charged only for its own memory."""

import fcntl
import shutil
import signal
import time

from harness import wait_until


def test_memory_of_the_worker_is_not_charged_before_the_command_starts(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    program = shutil.copy("/bin/true", tmp_path / "true")
    with open(program) as file:
        # The lease blocks the execve, before which the task's process shares the worker's address space.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        job_id = cluster.submit([{"name": "t", "command": [str(program)], "memory": "1MiB", "retries": 0}])
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the execve is blocked")
        time.sleep(0.5)  # Ten samples of the memory.
    cluster.run("wait", job_id)
