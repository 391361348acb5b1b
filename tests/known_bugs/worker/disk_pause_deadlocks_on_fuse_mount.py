"""The pause for the disk limit stops a task's FUSE daemon while the disk measurement waits for that daemon.

One task has a FUSE mount in its working directory, whose server needs 0.2 s for a request, as a remote one does. A task
of another job rewrites a temporary file of 20 MB. The worker has a limit of 500 MB. With --control, the mount point is
outside the sandbox.

Requires: /dev/fuse
Duration: 35 s
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from scenario import (
    IS_CONTROL,
    REPOSITORY,
    enter_mount_namespace,
    holds_within,
    make_task,
    make_wait_command,
    run_scenario,
    wait_until,
)

SERVER = REPOSITORY / "tests/known_bugs/support/fuse_server.py"


def find_stopped_processes(worker):
    """Returns the program's name by process id, for the stopped processes that work below the worker's directory."""
    names = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "cwd").readlink().is_relative_to(worker.directory) and ") T " in (path / "stat").read_text():
                names[int(path.name)] = (path / "comm").read_text().strip()
    return names


def show_bug(cluster):
    enter_mount_namespace()
    cluster.start_scheduler()
    worker = cluster.start_worker("--disk-limit", "500M")
    mounted, written = cluster.directory / "mounted", cluster.directory / "written"
    mount_point = cluster.directory / "remote" if IS_CONTROL else "remote"
    mount = (
        f"mkdir {mount_point}; {sys.executable} {SERVER} {mount_point} 0.2 & "
        f"until mountpoint -q {mount_point}; do sleep 0.05; done; touch {mounted}; {make_wait_command(written)}; "
        f"umount --lazy {mount_point}; wait $!; touch out/x"
    )
    write = "while [ $SECONDS -lt 5 ]; do head -c 20M /dev/zero > $TMPDIR/part; rm $TMPDIR/part; done; "
    job_ids = [cluster.submit([make_task("mount", mount, results=[])])]
    wait_until(mounted.exists, "the task has mounted the file system")
    job_ids.append(cluster.submit([make_task("write", write + f"touch {written} out/x", results=[], disk="50M")]))

    def get_states():
        return [cluster.get_status(job_id)["state"] for job_id in job_ids]

    if not holds_within(lambda: get_states() == ["finished"] * 2, 30):
        worker_state = cluster.get_json("workers")[0]["state"]
        stopped_processes = find_stopped_processes(worker)
        # Even a killed worker does not exit while the daemon is stopped.
        for process_id in stopped_processes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        for line in Path("/proc/self/mounts").read_text().splitlines():
            if (path := Path(line.split()[1])).is_relative_to(worker.directory):
                subprocess.run(["umount", "--lazy", "--no-canonicalize", path], stderr=subprocess.DEVNULL)
        return (
            f"30 s after the submit of a task of 5 s, the jobs are {get_states()}, the worker is {worker_state}, "
            f"and {sorted(stopped_processes.values())} are stopped"
        )


run_scenario(show_bug)
