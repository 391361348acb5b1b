"""A rerun has no space beside the last copy of an output with rerun=never, which its rollback would read."""

import time

from fault_cluster import MEGABYTE
from harness import wait_until

LOST_OUTPUT_BYTES = 12345


def make_job(directory, scratch_megabytes=55):
    """`join` deletes the replica of split/large once. The rerun of `split` writes other bytes."""
    split = f"""
        head -c {scratch_megabytes}MB /dev/zero > out/scratch
        head -c 1000 /dev/urandom > out/small; head -c {LOST_OUTPUT_BYTES} /dev/urandom > out/large
    """
    fetch = f"echo run >> {directory}/fetch-runs; head -c 45MB /dev/zero > out/x"
    join = f"""
        if mkdir {directory}/replica-was-deleted; then rm {directory}/small/jobs/*/*.{LOST_OUTPUT_BYTES}.*; fi
        wc -c < in/fetch/x > out/x
    """
    tasks = [
        {"name": "split", "outputs": ["small", "large", "scratch"], "disk": "56MB", "command": split},
        {"name": "fetch", "outputs": ["x"], "rerun": "never", "disk": "46MB", "command": fetch},
        {"name": "join", "inputs": ["split/small", "fetch/x"], "outputs": ["x"], "disk": "1MB", "command": join},
        {"name": "finish", "inputs": ["join/x", "split/large"], "outputs": ["x"], "command": "cp in/join/x out/x"},
    ]
    return [{"results": ["x"] if task["name"] == "finish" else [], **task} for task in tasks]


def wait_for_shortage_note(cluster):
    reason = "to keep its outputs with rerun=never"
    wait_until(lambda: any(reason in note for note in cluster.get_status(1)["notes"]), "status gives the reason")


def test_job_keeps_the_output_until_a_larger_worker_joins(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler("--protect=none", "--lease=1s")
    cluster.add_worker("small", disk_limit=90 * MEGABYTE)
    cluster.run("submit", cluster.write_job(make_job(cluster.directory)))
    wait_for_shortage_note(cluster)
    time.sleep(33)  # Longer than the scheduler's timeouts of 30 leases.
    assert cluster.get_status(1)["state"] == "running"

    cluster.add_worker("large", disk_limit=1000 * MEGABYTE)
    results = cluster.directory / "results"
    cluster.run("collect", 1, "--results", results)
    assert (results / "finish/x").read_text() == "45000000\n"
    assert (cluster.directory / "fetch-runs").read_text() == "run\n"


def test_job_keeps_the_output_if_only_a_result_is_lost(stopped_cluster):
    """Only a result of `split` is lost. No collector runs until the larger worker has joined."""
    cluster = stopped_cluster
    cluster.start_scheduler("--protect=none", "--lease=1s", "--digest-interval=1s")
    cluster.add_worker("small", disk_limit=90 * MEGABYTE)
    results = cluster.directory / "results"
    split, fetch, join, _ = make_job(cluster.directory)
    job = cluster.write_job([{**split, "results": ["large"]}, fetch, {**join, "results": ["x"]}])
    cluster.run("submit", job)
    wait_for_shortage_note(cluster)

    cluster.add_worker("large", disk_limit=1000 * MEGABYTE)
    cluster.run("collect", 1, "--results", results)
    assert (results / "join/x").read_text() == "45000000\n"
    assert (results / "split/large").stat().st_size == LOST_OUTPUT_BYTES
    assert (cluster.directory / "fetch-runs").read_text() == "run\n"


def test_local_run_tries_the_free_space_before_it_fails(stopped_cluster):
    """Only the hint of the rerun exceeds the free space."""
    cluster = stopped_cluster
    cluster.start_scheduler("--protect=none", "--lease=2s", "--fixed-workers")
    cluster.add_worker("small", disk_limit=90 * MEGABYTE)
    results = cluster.directory / "results"
    job = cluster.write_job(make_job(cluster.directory, scratch_megabytes=1))
    assert cluster.get_json("run", job, "--results", results)["rerun_count"] >= 2
    assert (results / "finish/x").read_text() == "45000000\n"
    assert (cluster.directory / "fetch-runs").read_text() == "run\n"
