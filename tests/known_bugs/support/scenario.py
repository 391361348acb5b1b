"""Runs the scripts on the harness of the fault tests."""

import contextlib
import ctypes
import functools
import io
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fault_cluster import FaultCluster
from group_harness import Group
from harness import BINARY, REPOSITORY, make_wait_command, read_tree, wait_until

__all__ = ["BINARY", "REPOSITORY", "Group", "make_wait_command", "read_tree", "wait_until"]

IS_CONTROL = "--control" in sys.argv
MEGABYTE = 1_000_000
MEBIBYTE = 1 << 20
LIVE_STATES = ("running", "collecting")
NOBODY_USER_ID = 65534

exit_stack = contextlib.ExitStack()  # Unwound after the cluster's processes have ended.


def make_task(name, command, *inputs, **keys):
    """Returns a task without retries whose output x is a result."""
    defaults = {"inputs": inputs, "outputs": ["x"], "results": ["x"], "retries": 0}
    return {"name": name, "command": command, **defaults, **keys}


def run_job(cluster, job, *arguments, exit_code=0):
    """Runs a job with DIRECTORY/results as its results directory, and returns the text of each file there."""
    results = cluster.directory / "results"
    cluster.run("run", cluster.write_job(job), "--results", results, *arguments, exit_code=exit_code)
    return read_tree(results)


def holds_within(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_for_job_end(cluster, job_id, timeout_seconds):
    """Returns the status of the job at its end, or after `timeout_seconds`."""
    holds_within(lambda: cluster.get_status(job_id)["state"] not in LIVE_STATES, timeout_seconds)
    return cluster.get_status(job_id)


def count_lines(path):
    return len(path.read_text().splitlines()) if path.exists() else 0


def get_objects(cluster, job_id):
    return {row["name"]: row for row in cluster.get_json("objects", job_id)}


def list_worker_states(cluster):
    return sorted(row["state"] for row in cluster.get_json("workers"))


def destroy_worker(cluster, name):
    """Kills the worker, waits until the scheduler has declared it lost, and deletes its directory."""
    worker = cluster.workers[name]
    worker.kill()
    cluster.wait_for_workers([name], "lost")
    shutil.rmtree(worker.directory, ignore_errors=True)


def start_unprivileged_worker(cluster, cpus=2):
    cluster.directory.chmod(0o777)
    access_file = shutil.copy(cluster.access_file, cluster.directory / "worker-access")
    os.chown(access_file, NOBODY_USER_ID, NOBODY_USER_ID)
    # That user may be unable to reach the checkout.
    program = shutil.copy(BINARY, cluster.directory / "handoff")
    identity = [f"--reuid={NOBODY_USER_ID}", f"--regid={NOBODY_USER_ID}", "--clear-groups"]
    cluster.launchers["worker"] = ["setpriv", *identity, "sh", "-c", f'exec {program} "$@"']
    return cluster.start_worker("--access", access_file, name="worker", cpus=cpus)


@functools.cache
def enter_mount_namespace():
    """Only this thread and its later children see the new namespace."""
    clone_newns = 0x20000
    assert ctypes.CDLL(None).unshare(clone_newns) == 0, "a mount namespace needs CAP_SYS_ADMIN"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def mount_privately(*arguments):
    enter_mount_namespace()
    subprocess.run(["mount", *arguments], check=True)


def run_scenario(scenario):
    """Passes a cluster without processes to `scenario`, which returns the description of a bug or a false value."""
    cluster = FaultCluster(Path(tempfile.mkdtemp(prefix="handoff-test-")))
    try:
        bug = scenario(cluster)
    finally:
        with contextlib.redirect_stdout(io.StringIO()) as logs:
            cluster.close()
        exit_stack.close()
        print(logs.getvalue() if sys.exc_info()[0] else f"the logs are in {cluster.directory}")
    print(f"BUG: {bug}" if bug else "OK: the promise holds")
    sys.exit(1 if bug else 0)
