"""A replica that cannot be read for a while."""

import time

import pytest
from harness import wait_until

SIZE_BYTES = 123_457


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
