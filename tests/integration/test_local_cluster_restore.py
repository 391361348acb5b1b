"""`cluster start` on a copy of its directory, whose worker must wait for the lease of its earlier process."""

import json
import shutil

from harness import run_handoff, wait_until
from test_local_cluster import start_cluster, write_job


def test_start_succeeds_while_a_worker_waits_for_a_long_lease(tmp_path):
    directory = tmp_path / "cluster"
    access = ["--access", directory / "access"]
    options = ["--workers", 1, "--scheduler-option=--lease=10m"]
    try:
        start_cluster(directory, *options)
        run_handoff("submit", write_job(tmp_path, f"touch {tmp_path}/started; sleep 600"), *access)
        wait_until((tmp_path / "started").exists)
        wait_until(lambda: "cluster_id=0\n" not in (directory / "worker-0/identity").read_text())
        run_handoff("cluster", "stop", *access)
        lock = directory / "worker-0/lock"
        shutil.copy(lock.rename(tmp_path / "earlier-lock"), lock)  # Another inode, as after a restore.
        start_cluster(directory, *options)
        [worker] = json.loads(run_handoff("workers", "--json", *access).stdout)
        assert worker["state"] != "active"
        assert worker["awaited_lease_seconds"] > 120
    finally:
        run_handoff("cluster", "stop", "--directory", directory, exit_code=None)
