"""Runs the scripts of this directory on the harness of the fault tests."""

import contextlib
import ctypes
import io
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / name) for name in ("integration", "faults")]

from fault_cluster import FaultCluster
from group_harness import Group
from harness import BINARY, REPOSITORY, make_wait_command, read_tree, wait_until

__all__ = ["BINARY", "REPOSITORY", "Group", "make_wait_command", "read_tree", "wait_until"]

IS_CONTROL = "--control" in sys.argv
MEGABYTE = 1_000_000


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


def mount_privately(*arguments):
    """Mounts in a new namespace, which only this thread and its later children see."""
    clone_newns = 0x20000
    assert ctypes.CDLL(None).unshare(clone_newns) == 0, "a mount namespace needs CAP_SYS_ADMIN"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", *arguments], check=True)


def run_scenario(scenario):
    """Passes a cluster without processes to `scenario`, which returns the description of a bug or a false value."""
    cluster = FaultCluster(Path(tempfile.mkdtemp(prefix="handoff-test-")))
    try:
        bug = scenario(cluster)
    finally:
        with contextlib.redirect_stdout(io.StringIO()) as logs:
            cluster.close()
        print(logs.getvalue() if sys.exc_info()[0] else f"the logs are in {cluster.directory}")
    print(f"BUG: {bug}" if bug else "OK: the promise holds")
    sys.exit(1 if bug else 0)
