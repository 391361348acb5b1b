"""A client's transfer keeps its bytes although its first reconnects fail."""

import random

import pytest
from fault_cluster import MEGABYTE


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
