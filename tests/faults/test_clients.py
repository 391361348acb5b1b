"""Clients that die, lose a reply, or lack the secret."""

import contextlib
import random
import re
import resource
import socket
import time

import pytest
from fault_cluster import MEGABYTE, pin_task
from harness import TIMEOUT_SECONDS, run_handoff, wait_until
from load import record_outcome, record_submit


@pytest.mark.parametrize("name", ["x", "x.d"])
@pytest.mark.parametrize("victim", ["collector", "holder"])
def test_interrupted_collection_shows_no_partial_result(cluster, workload, victim, name):
    cluster.add_worker("holder")
    workload.add_task("producer", outputs={name: 8 * MEGABYTE}, is_result=True, is_random=True)
    cluster.submit_workload(workload)
    stream = cluster.data_links["holder"].to_client
    stream.hold_at_bytes = 4 * MEGABYTE
    collector = cluster.start_collector(workload)
    wait_until(stream.is_blocked, "half of the result is sent")
    if victim == "collector":
        collector.kill()
    else:
        cluster.kill_worker("holder")
    assert not (cluster.get_results_directory(workload) / "producer" / name).exists()
    cluster.data_links["holder"].cut_connections()
    stream.release()
    cluster.add_worker("other")
    cluster.finish_workload(workload)
    files = [path for path in cluster.get_results_directory(workload).rglob("*") if path.is_file()]
    assert sum(path.stat().st_size > MEGABYTE for path in files) == (1 if name == "x" else 2)
    cluster.check_promises()


@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_submit_whose_reply_is_lost_creates_one_job(cluster, workload, restarts_scheduler):
    cluster.add_worker("worker")
    workload.add_task("task", [workload.add_file("x", 1000)], is_result=True)
    record_submit(cluster.history_directory, workload)
    access_file = cluster.create_control_link("client")
    link = cluster.control_links["client"]
    link.to_client.hold_at_bytes = 1  # Passes the TLS handshake, which is one flight.
    results = cluster.get_results_directory(workload)
    job_file = workload.write_job(cluster.directory)
    client = cluster.spawn("client", "run", job_file, "--results", results, "--access", access_file)
    wait_until(lambda: cluster.get_json("jobs"), "the job is created")
    if restarts_scheduler:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    link.cut_connections()
    link.release()
    assert client.wait(TIMEOUT_SECONDS) == 0
    [status] = cluster.get_json("jobs")
    record_outcome(cluster.history_directory, workload, status, results)
    cluster.check_promises()


@pytest.mark.parametrize("victim", ["worker", "scheduler"])
def test_upload_and_resume_continue_after_a_crash(cluster, workload, victim):
    size = 8 * MEGABYTE
    cluster.add_worker("first")
    [output] = workload.add_task("producer", outputs={"x": size}, is_random=True, is_result=True)
    workload.add_task("consumer", [output, workload.add_file("x", 1000)], is_result=True)
    cluster.submit_workload(workload)
    cluster.finish_workload(workload)
    results = cluster.get_results_directory(workload)
    (results / "consumer/x").unlink()
    stream = cluster.data_links["first"].to_server
    stream.hold_at_bytes = size / 2
    client = cluster.spawn("client", "run", workload.write_job(cluster.directory), "--results", results, "--resume")
    wait_until(stream.is_blocked, "half of the producer's result is uploaded")
    if victim == "worker":
        cluster.kill_worker("first")
    else:
        cluster.kill_scheduler()
        cluster.start_scheduler()
    stream.release()
    cluster.add_worker("second")
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert cluster.read_result(workload, "consumer/x")["errors"] == []
    assert cluster.count_attempts() == {"producer": 1, "consumer": 2}
    cluster.check_promises("duplicate")  # Both jobs have the workload's name.


@pytest.mark.parametrize("is_lost_during_upload", [False, True])
@pytest.mark.scheduler_arguments("--missing-input-timeout=2s")
def test_submitter_pushes_a_saved_file_again_after_its_holder_dies(cluster, workload, is_lost_during_upload):
    size = 8 * MEGABYTE
    cluster.add_worker("first")
    workload.add_task("reader", [workload.add_file("small", 1000)], {})
    workload.add_task("consumer", ["files/small", workload.add_file("large", size)], is_result=True)
    record_submit(cluster.history_directory, workload)
    cluster.data_links["first"].to_server.bytes_per_second = size / TIMEOUT_SECONDS
    results = cluster.get_results_directory(workload)
    client = cluster.spawn("client", "run", workload.write_job(cluster.directory), "--results", results)
    [status] = wait_until(lambda: cluster.get_json("jobs"), "the job is created")
    cluster.wait_for_task(status["id"], "reader", "finished")
    cluster.kill_worker("first")
    cluster.data_links["first"].release()
    cluster.create_data_link("second").to_server.is_held = is_lost_during_upload
    cluster.add_worker("second")
    if is_lost_during_upload:
        cluster.wait_for_workers(["first"], "lost")
        time.sleep(3)  # Longer than --missing-input-timeout.
        cluster.data_links["second"].release()
    assert client.wait(TIMEOUT_SECONDS) == 0
    record_outcome(cluster.history_directory, workload, cluster.get_status(status["id"]), results)
    assert cluster.count_attempts() == {"reader": 1, "consumer": 1}
    cluster.check_promises()


@pytest.mark.parametrize("command", ["run", "submit"])
@pytest.mark.scheduler_arguments("--missing-input-timeout=3s")
def test_attached_client_uploads_a_file_again_after_a_long_partition(cluster, workload, command):
    """With `submit`, the client is the collector that it leaves running."""
    for name in ("first", "second"):
        cluster.add_worker(name)
    workload.add_task("consumer", [workload.add_file("reads", MEGABYTE)], is_result=True, **pin_task(1))
    record_submit(cluster.history_directory, workload)
    results = cluster.get_results_directory(workload)
    client = cluster.spawn("client", command, workload.write_job(cluster.directory), "--results", results)
    wait_until(lambda: "submitted job" in cluster.read_log("client") or client.poll() == 0, "the upload is complete")
    cluster.add_worker("idle")  # While all workers are silent, none is declared lost.
    holders = cluster.list_holders(MEGABYTE)
    with contextlib.ExitStack() as partitions:
        for name in holders:
            partitions.enter_context(cluster.partition_worker(name))
        cluster.wait_for_workers(holders, "lost")
        time.sleep(4)  # Longer than --missing-input-timeout.
        cluster.add_worker("last", shape=1)
        status = cluster.get_json("collect", 1, "--results", results)
    record_outcome(cluster.history_directory, workload, status, results)
    assert client.wait(TIMEOUT_SECONDS) == 0
    cluster.check_promises()


@pytest.mark.parametrize("is_changed", [False, True])
@pytest.mark.scheduler_arguments("--missing-input-timeout=100ms")
def test_lost_file_waits_for_an_attached_client_that_is_cut_off(cluster, tmp_path, is_changed):
    cluster.add_worker("first")
    path = tmp_path / "reads"
    path.write_text("old")
    task = {"name": "t", "command": "grep old in/files/reads", "inputs": ["files/reads"], **pin_task(1)}
    job = cluster.write_job([{"files": {"reads": str(path)}}, task])
    client = cluster.spawn("client", "run", job, "--access", cluster.create_control_link("client"))
    wait_until(lambda: "submitted job" in cluster.read_log("client"), "the upload is complete")
    cluster.control_links["client"].to_server.is_held = True
    cluster.kill_worker("first")
    if is_changed:
        path.write_text("new")
    cluster.add_worker("last", shape=1)
    cluster.wait_for_workers(["first"], "lost")
    time.sleep(1)  # Longer than --missing-input-timeout.
    cluster.control_links["client"].release()
    assert client.wait(TIMEOUT_SECONDS) == is_changed
    pattern = "task t failed: input files/reads has replica_count=0, .* its content changed"
    assert bool(re.search(pattern, cluster.read_log("client"))) == is_changed


def test_peers_without_the_secret_get_nothing_and_block_nothing(cluster, workload, gate):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.launchers = {name: ["prlimit", "--nofile=1024"] for name in ("scheduler", "source")}
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.add_worker("source")
    outputs = workload.add_task("producer", outputs={"x": MEGABYTE}, gate=gate, retries=0, **pin_task(0))
    workload.add_task("consumer", outputs, is_result=True, **pin_task(1))
    cluster.submit_workload(workload)
    with contextlib.ExitStack() as idle_connections:
        for port in (int(cluster.address.rpartition(":")[2]), cluster.data_ports["source"]):
            access_file = cluster.directory / f"other-secret-{port}"
            run_handoff("access", "create", "--scheduler", f"127.0.0.1:{port}", "--output", access_file)
            assert run_handoff("jobs", "--access", access_file, exit_code=1).stdout == ""
            for request in (b"GET / HTTP/1.0\r\n\r\n", b"\xff" * MEGABYTE, random.Random(1).randbytes(MEGABYTE)):
                connection = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
                with connection, contextlib.suppress(ConnectionError):
                    connection.sendall(request)
                    assert len(connection.recv(100)) <= 7  # At most a TLS alert.
            for _ in range(1500):
                idle_connections.enter_context(socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS))
        gate.touch()
        cluster.add_worker("destination", shape=1)
        assert cluster.finish_workload(workload)["attempt_count"] == 2
    cluster.check_promises()
