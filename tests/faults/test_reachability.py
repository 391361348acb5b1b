"""Data ports that a client cannot reach, and data connections that keep breaking."""

import random

from fault_cluster import MEGABYTE, pin_task
from harness import wait_until


def test_result_on_a_closed_port_is_recomputed_once(cluster, gate):
    cluster.create_data_link("blocked").is_refusing = True
    cluster.add_worker("blocked")
    command = (
        f'[ "$HANDOFF_WORKER" = blocked ] || until [ -e {gate} ]; do sleep 0.05; done; echo $HANDOFF_WORKER > out/o'
    )
    job_id = cluster.submit([{"name": "task", "outputs": ["o"], "results": ["o"], "command": command}])
    cluster.wait_for_task(job_id, "task", "finished")
    cluster.add_worker("healthy")
    collector = cluster.spawn("collector", "collect", job_id, "--results", cluster.directory / "results")
    wait_until(lambda: cluster.read_log("scheduler").count("blocked gets no tasks") > 1, "a second exclusion")
    gate.touch()
    assert cluster.wait_for_command(collector) == 0
    assert (cluster.directory / "results/task/o").read_text() == "healthy\n"
    assert cluster.get_status(job_id)["attempt_count"] == 2


def test_upload_evicts_held_outputs_to_avoid_a_closed_port(cluster):
    cluster.add_worker("full", disk_limit=100 * MEGABYTE)
    held_job = """
hold_on_failure = "1h"
[tasks.align]
outputs = ["bam"]
disk = "71MB"
command = 'head -c 70000000 <(yes) > out/bam'
[tasks.call]
inputs = ["align/bam"]
retries = 0
command = 'false'
"""
    cluster.run("run", cluster.write_job(held_job), "--results", cluster.directory / "held", exit_code=1)
    cluster.create_data_link("blocked").is_refusing = True
    cluster.add_worker("blocked")
    (cluster.directory / "reads").write_bytes(b"x" * 40 * MEGABYTE)
    job = 'files.reads = "reads"\n[tasks.count]\ninputs = ["files/reads"]\ncommand = "test -s in/files/reads"\n'
    cluster.run("run", cluster.write_job(job), "--results", cluster.directory / "results")


def test_transfers_resume_after_periodic_resets(cluster):
    """The file passes a resetting link three times: in its upload, to a peer, and to the collector."""
    content = random.Random(1).randbytes(6 * MEGABYTE)
    (cluster.directory / "reads").write_bytes(content)
    for name, shape in (("first", 0), ("second", 1)):
        cluster.create_data_link(name).connection_limit_bytes = MEGABYTE
        cluster.add_worker(name, shape=shape)
    job = [
        {"files": {"reads": "reads"}},
        {"name": "a", "inputs": ["files/reads"], "outputs": ["o"], "command": "cp in/files/reads out/o", **pin_task(0)},
        {
            "name": "b",
            "inputs": ["a/o"],
            "outputs": ["o"],
            "results": ["o"],
            "command": "cp in/a/o out/o",
            **pin_task(1),
        },
    ]
    status = cluster.get_json("run", cluster.write_job(job), "--results", cluster.directory / "results")
    assert (cluster.directory / "results/b/o").read_bytes() == content
    assert status["attempt_count"] == 2
