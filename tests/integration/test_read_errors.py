"""A replica that cannot be read for a while."""

import os
import time

import pytest
from harness import wait_until

SIZE_BYTES = 123_457
NOBODY_USER_ID = 65534


@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_only_copy_of_a_never_output_outlasts_read_errors(stopped_cluster, tmp_path, restarts_scheduler):
    cluster = stopped_cluster
    cluster.start_scheduler("--protect=none", "--missing-input-timeout=4s")
    holder = cluster.start_worker(name="holder")
    job_id = cluster.submit(
        [
            {
                "name": "measure",
                "command": f"head -c {SIZE_BYTES} /dev/urandom > out/x",
                "outputs": ["x"],
                "rerun": "never",
            },
            {
                "name": "copy",
                "command": "cp in/measure/x out/x",
                "inputs": ["measure/x"],
                "outputs": ["x"],
                "results": ["x"],
                "resources": {"reader": 1},
            },
        ]
    )
    cluster.wait_for_task(job_id, "measure", "finished")
    [replica] = holder.list_replicas(SIZE_BYTES)
    expected_bytes = replica.read_bytes()
    # A read at offset 0 of this file fails with EIO.
    (tmp_path / "unreadable").symlink_to("/proc/self/mem")
    (tmp_path / "unreadable").replace(replica)
    cluster.start_worker("--resource=reader=1", name="reader")
    wait_until(lambda: "cannot be recomputed" in str(cluster.get_status(job_id)["notes"]), "the output is missing")
    if restarts_scheduler:
        cluster.kill_scheduler()
        cluster.start_scheduler()
        wait_until(lambda: "cannot be recomputed" in str(cluster.get_status(job_id)["notes"]), "it is missing again")
        time.sleep(6)  # Longer than --missing-input-timeout.

    assert replica.is_symlink()
    (tmp_path / "readable").write_bytes(expected_bytes)
    (tmp_path / "readable").replace(replica)
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert (tmp_path / "results/copy/x").read_bytes() == expected_bytes


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to give a file to another user")
def test_worker_reports_a_replica_that_it_cannot_open_at_its_start(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler("--protect=none", "--missing-input-timeout=4s")
    cluster.launchers["holder"] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]
    holder = cluster.start_worker(name="holder")
    job_id = cluster.submit(
        [
            {"name": "make", "command": f"truncate -s {SIZE_BYTES} out/x", "outputs": ["x"], "rerun": "never"},
            {"name": "read", "command": "test -s in/make/x", "inputs": ["make/x"], "resources": {"reader": 1}},
        ]
    )
    cluster.wait_for_task(job_id, "make", "finished")
    [replica] = holder.list_replicas(SIZE_BYTES)
    holder.kill()
    replica.chmod(0o400)
    os.chown(replica, NOBODY_USER_ID, NOBODY_USER_ID)
    cluster.start_worker(name="holder")
    wait_until(lambda: "cannot be recomputed" in str(cluster.get_status(job_id)["notes"]), "the output is missing")
    time.sleep(6)  # Longer than --missing-input-timeout.

    os.chown(replica, 0, 0)
    cluster.start_worker("--resource=reader=1", name="reader")
    cluster.run("wait", job_id)
