"""A worker stops reading an output that nobody will use. The outputs are sparse, and a hash would take an hour."""

import contextlib
import signal
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, wait_until

SIZE_BYTES = 8 << 40


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=0)


def is_reading_output(worker):
    for link in Path(f"/proc/{worker.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if link.stat().st_size == SIZE_BYTES:
                return True
    return False


def submit_task(cluster, path="out/x"):
    command = f"mkdir -p $(dirname {path}); truncate --size {SIZE_BYTES} {path}"
    return cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}])


@pytest.mark.parametrize("path", ["out/x", "out/x/file"], ids=["file", "directory"])
def test_cancel_ends_collection_of_output(cluster, path):
    worker = cluster.start_worker("--disk-limit", "100T")
    job_id = submit_task(cluster, path)
    wait_until(lambda: is_reading_output(worker), "the worker reads the output")
    cluster.run("cancel", job_id)
    wait_until(lambda: not worker.list_job_entries(), "the job's files are deleted")


def test_drain_timeout_ends_collection_of_output(cluster):
    worker = cluster.start_worker("--disk-limit", "100T", "--drain-timeout", "1s")
    submit_task(cluster)
    wait_until(lambda: is_reading_output(worker), "the worker reads the output")
    worker.process.send_signal(signal.SIGTERM)
    worker.process.wait(TIMEOUT_SECONDS)


def test_output_above_disk_limit_fails_without_being_read(cluster):
    cluster.start_worker("--disk-limit", "100M")
    job_id = submit_task(cluster)
    wait_until(lambda: cluster.get_status(job_id)["state"] == "failed", "the job has failed")
    assert "more than 8.0 TiB for its outputs" in cluster.run("status", job_id, exit_code=None).stdout
