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


def list_copy_messages(cluster, job_id):
    return [event["message"] for event in cluster.get_json("events", job_id) if event["kind"] == "single_copy"]


@pytest.mark.parametrize("worker_arguments", [[], ["--disk-limit", "80MB"]], ids=["default", "explicit"])
def test_consumer_waits_for_the_space_of_a_second_copy(start_job, worker_arguments):
    cluster, job_id, filler = start_job(worker_arguments, [])
    # A worker whose Hello precedes its first measurement reports --disk-limit as its size, so the job stalls instead.
    wait_until(lambda: list_copy_messages(cluster, job_id) or "disk space" in str(cluster.get_status(job_id)["notes"]))
    assert cluster.get_status(job_id)["task_counts"]["finished"] == 0
    filler.unlink()
    cluster.wait_for_task(job_id, "consume", "finished")
    assert not [message for message in list_copy_messages(cluster, job_id) if "have one copy" in message]


def test_wait_ends_if_the_file_system_stays_full(start_job):
    cluster, job_id, _ = start_job([], ["--missing-input-timeout", "20ms"])
    cluster.wait_for_task(job_id, "consume", "finished")
    assert "have one copy" in list_copy_messages(cluster, job_id)[-1]


def write_file_job(cluster):
    (cluster.directory / "data").write_bytes(bytes(20_000_000))
    read = {"name": "read", "command": "true", "inputs": ["files/data"], "resources": {"absent": 1}}
    return cluster.write_job([{"files": {"data": "data"}}, read])


def test_submit_waits_for_the_space_of_a_second_copy(start_full_cluster):
    cluster, filler = start_full_cluster([], [])
    submit = cluster.spawn("submit", "submit", write_file_job(cluster))
    wait_until(lambda: cluster.get_json("jobs"))
    wait_until(lambda: submit.poll() is not None or list_copy_messages(cluster, 1))
    assert submit.poll() is None
    filler.unlink()
    assert cluster.wait_for_command(submit) == 0
    assert [len(entry["holders"]) for entry in cluster.get_json("objects", 1)] == [2]


def test_submit_returns_if_the_file_system_stays_full(start_full_cluster):
    cluster, _ = start_full_cluster([], ["--missing-input-timeout", "20ms"])
    cluster.run("submit", write_file_job(cluster))
    assert "of free space on worker" in list_copy_messages(cluster, 1)[0]
