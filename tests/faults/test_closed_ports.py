"""A client whose transfers cannot succeed gets an error, and its job keeps what it has computed."""

import pytest
from fault_cluster import MEGABYTE
from harness import wait_until

# The timeout of a client's transfers is 30 leases.
SHORT_LEASE = "--lease=300ms"


@pytest.mark.parametrize("rerun", ["consistent", "never"])
def test_collector_gives_up_and_a_later_one_gets_the_result(stopped_cluster, rerun):
    """Either the second worker is too small for the result, or the holder is excluded with its only copy."""
    cluster = stopped_cluster
    cluster.start_scheduler(SHORT_LEASE, "--protect=none")
    link = cluster.create_data_link("holder")
    link.is_refusing = True
    cluster.add_worker("holder")
    command = "head -c 5MB <(yes) > out/o"
    job_id = cluster.submit([{"name": "task", "outputs": ["o"], "results": ["o"], "rerun": rerun, "command": command}])
    cluster.wait_for_task(job_id, "task", "finished")
    cluster.add_worker("reachable", disk_limit=(100 if rerun == "never" else 2) * MEGABYTE, wait=False)
    wait_until(lambda: len(cluster.get_json("workers")) == 2, "the second worker has joined")
    results = cluster.directory / "results"

    error = cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    assert f"downloads from worker holder at {link.address} have failed" in error
    assert f"handoff collect {job_id}" in error
    assert cluster.get_status(job_id)["state"] == "collecting"

    link.is_refusing = False
    cluster.run("collect", job_id, "--results", results)
    assert (results / "task/o").read_bytes() == b"y\n" * (5 * MEGABYTE // 2)


def test_collector_gives_up_if_only_the_excluded_holder_can_recompute_the_result(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler(SHORT_LEASE)
    link = cluster.create_data_link("holder")
    link.is_refusing = True
    cluster.add_worker("holder", "--resource=gpu=1")
    task = {"name": "task", "outputs": ["o"], "results": ["o"], "resources": {"gpu": 1}, "command": "echo x > out/o"}
    job_id = cluster.submit([task])
    cluster.wait_for_task(job_id, "task", "finished")
    cluster.add_worker("reachable", wait=False)
    wait_until(lambda: len(cluster.get_json("workers")) == 2, "the second worker has joined")
    results = cluster.directory / "results"

    error = cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    assert f"downloads from worker holder at {link.address} have failed" in error

    link.is_refusing = False
    cluster.run("collect", job_id, "--results", results)
    assert (results / "task/o").read_text() == "x\n"


def test_job_whose_upload_cannot_arrive_is_held(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler(SHORT_LEASE)
    link = cluster.create_data_link("blocked")
    link.is_refusing = True
    cluster.add_worker("blocked")
    (cluster.directory / "reads").write_text("reads\n")
    job = [
        {"files": {"reads": "reads"}},
        {"name": "index", "outputs": ["o"], "command": "echo index > out/o"},
        {
            "name": "align",
            "inputs": ["files/reads", "index/o"],
            "outputs": ["o"],
            "results": ["o"],
            "command": "cat in/files/reads in/index/o > out/o",
        },
    ]
    arguments = ["run", cluster.write_job(job), "--results", cluster.directory / "results"]
    error = cluster.run(*arguments, exit_code=1).stderr
    assert f"cannot upload files/reads: transfers to worker blocked at {link.address} have failed" in error
    assert cluster.get_status(1)["state"] == "held"

    link.is_refusing = False
    assert cluster.get_json(*arguments, "--resume")["adopted_task_count"] == 1
    assert (cluster.directory / "results/align/o").read_text() == "reads\nindex\n"


def test_upload_tries_every_worker_before_its_timeout(stopped_cluster):
    """Each silent port costs 5 s, and the workers with more free space are tried first."""
    cluster = stopped_cluster
    cluster.start_scheduler(SHORT_LEASE)
    for index in range(4):
        cluster.create_data_link(f"silent{index}").to_server.is_held = True
        cluster.add_worker(f"silent{index}", disk_limit=400 * MEGABYTE)
    cluster.add_worker("reachable", disk_limit=100 * MEGABYTE)
    (cluster.directory / "reads").write_text("reads\n")
    job = [{"files": {"reads": "reads"}}, {"name": "read", "inputs": ["files/reads"], "command": "true"}]
    client = cluster.spawn("submit", "submit", cluster.write_job(job))
    assert client.wait(120) == 0
    cluster.wait_for_task(1, "read", "finished")


def test_blocked_submit_without_results_directory_exits_and_its_job_is_held(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler(SHORT_LEASE, "--protect=none")
    link = cluster.create_data_link("blocked")
    link.is_refusing = True
    cluster.add_worker("blocked")
    (cluster.directory / "reads").write_text("reads\n")
    job = [
        {"files": {"reads": "reads"}},
        {"name": "acquire", "rerun": "never", "outputs": ["o"], "command": "echo data > out/o"},
        {"name": "report", "inputs": ["files/reads", "acquire/o"], "command": "true"},
    ]
    job_file = cluster.write_job(job)
    assert "handoff collect 1 --results DIR" in cluster.run("submit", job_file, exit_code=1).stderr
    wait_until(lambda: cluster.get_status(1)["state"] == "held", "the job is held")

    link.is_refusing = False
    results = cluster.directory / "results"
    cluster.run("collect", 1, "--results", results, exit_code=1)
    assert cluster.get_json("run", job_file, "--results", results, "--resume")["adopted_task_count"] == 1
