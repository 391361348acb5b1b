"""A worker that starts on a file system which another program has filled."""

from pathlib import Path

import pytest
from harness import wait_until


@pytest.fixture
def start_full_cluster(start_cluster):
    def start(worker_arguments, scheduler_arguments):
        """Returns the cluster, and the file that fills the file system of its second worker."""
        cluster = start_cluster(worker_count=0, scheduler_arguments=scheduler_arguments)
        cluster.start_worker("--resource", "first=1")
        disk = cluster.directory / "worker-1"
        disk.mkdir()
        script = f'mount -t tmpfs -o size=100m none {disk}; head -c 100MB /dev/zero > {disk}/filler; exec "$@"'
        cluster.launchers["worker-1"] = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
        process = cluster.start_worker(*worker_arguments).process
        filler = Path(f"/proc/{process.pid}/root{disk}/filler")
        wait_until(lambda: min(worker["disk_limit_bytes"] for worker in cluster.get_json("workers")) < 10_000_000)
        return cluster, filler

    return start


@pytest.fixture
def start_job(start_full_cluster):
    def start(worker_arguments, scheduler_arguments):
        """Returns the cluster, the id of a job whose `never` output needs the filler's space, and the filler."""
        cluster, filler = start_full_cluster(worker_arguments, scheduler_arguments)
        keys = {"outputs": ["x"], "resources": {"first": 1}}
        producer = {"name": "produce", "command": "head -c 20MB /dev/urandom > out/x", "rerun": "never", **keys}
        consumer = {"name": "consume", "command": "touch out/x", "inputs": ["produce/x"], **keys}
        return cluster, cluster.submit([producer, consumer]), filler

    return start


@pytest.mark.parametrize("worker_arguments", [[], ["--disk-limit", "80MB"]], ids=["default", "explicit"])
def test_consumer_waits_for_the_space_of_a_second_copy(start_job, worker_arguments):
    cluster, job_id, filler = start_job(worker_arguments, ["--lease=1s", "--missing-input-timeout=20ms"])
    wait_until(lambda: "disk space" in str(cluster.get_status(job_id)["notes"]))
    assert cluster.get_status(job_id)["task_counts"]["finished"] == 0
    filler.unlink()
    cluster.wait_for_task(job_id, "consume", "finished")


def write_file_job(cluster):
    (cluster.directory / "data").write_bytes(bytes(20_000_000))
    read = {"name": "read", "command": "true", "inputs": ["files/data"], "resources": {"absent": 1}}
    return cluster.write_job([{"files": {"data": "data"}}, read])


def test_submit_does_not_wait_for_the_second_copy_of_an_input_file(start_full_cluster):
    cluster, filler = start_full_cluster([], [])
    cluster.run("submit", write_file_job(cluster))
    filler.unlink()
    wait_until(lambda: [len(entry["holders"]) for entry in cluster.get_json("objects", 1)] == [2])
