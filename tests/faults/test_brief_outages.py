"""A client's transfer keeps its bytes although its first reconnects fail."""

import random

import pytest
from fault_cluster import MEGABYTE
from harness import wait_until


@pytest.mark.parametrize("is_upload", [True, False])
def test_transfer_ends_although_no_connection_carries_all_of_it(cluster, is_upload):
    link = cluster.create_data_link("worker")
    link.connection_limit_bytes, link.outage_seconds = 2 * MEGABYTE, 0.2
    cluster.add_worker("worker")
    reads = cluster.directory / "reads"
    reads.write_bytes(random.Random(1).randbytes(5 * MEGABYTE))
    if is_upload:
        keys = {"inputs": ["files/reads"], "command": f"cmp in/files/reads {reads}; echo equal > out/o"}
    else:
        keys = {"command": f"cp {reads} out/o"}
    job = [{"files": {"reads": "reads"}}, {"name": "a", "outputs": ["o"], "results": ["o"], **keys}]
    status = cluster.get_json("run", cluster.write_job(job), "--results", cluster.directory / "results")
    assert (cluster.directory / "results/a/o").read_bytes() == (b"equal\n" if is_upload else reads.read_bytes())
    assert status["attempt_count"] == 1


def test_download_continues_after_an_outage_that_outlasts_its_reconnects(cluster):
    result_bytes, outage_offset_bytes = 24 * MEGABYTE, 20 * MEGABYTE
    link = cluster.create_data_link("worker")
    link.connection_limit_bytes, link.outage_seconds = outage_offset_bytes, float("inf")
    cluster.add_worker("worker")
    reads = cluster.directory / "reads"
    reads.write_bytes(random.Random(1).randbytes(result_bytes))
    job = cluster.write_job([{"name": "a", "outputs": ["o"], "results": ["o"], "command": f"cp {reads} out/o"}])
    client = cluster.spawn("client", "run", job, "--results", cluster.directory / "results")
    # The limit applies per connection, so a reconnect on a loaded machine can avoid the outage.
    wait_until(lambda: "cannot download" in cluster.read_log("client") or client.poll() is not None)
    link.end_outage()
    assert cluster.wait_for_command(client) == 0
    assert (cluster.directory / "results/a/o").read_bytes() == reads.read_bytes()
    # The interrupted connection may lose the bytes in its socket buffers.
    assert link.to_client.byte_count < result_bytes + outage_offset_bytes / 2
