"""Workers that do not find the stored copy of an output with rerun=never may only lack the store's mount."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, read_tree, wait_until


def store_never_output(cluster: Cluster, store: Path) -> int:
    """Returns a job whose output has its only copy in `store`, and whose reader needs the resource `license`."""
    store.mkdir()
    acquire = {"name": "acquire", "command": "echo data > out/x", "outputs": ["x"], "rerun": "never"}
    read = {"name": "read", "command": "cp in/acquire/x out/x", "inputs": ["acquire/x"], "resources": {"license": 1}}
    job_id = cluster.submit([{"store": f"file://{store}"}, acquire, {**read, "outputs": ["x"], "results": ["x"]}])
    worker = cluster.start_worker("--ephemeral")
    cluster.wait_for_task(job_id, "acquire", "finished")
    worker.kill()
    return job_id


@pytest.mark.parametrize("worker_count", [1, 2])
def test_never_output_survives_workers_without_the_mount(
    start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path, worker_count: int
) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease=1s", "--missing-input-timeout=20ms"])
    store = tmp_path / "store"
    job_id = store_never_output(cluster, store)
    unmounted_store = store.rename(tmp_path / "unmounted")
    workers = [cluster.start_worker("--ephemeral", "--resource", "license=1") for _ in range(worker_count)]

    def count_tries() -> int:
        return min(cluster.read_log(worker.name).count(str(store)) for worker in workers)

    def wait_for_tries(try_count: int) -> None:
        wait_until(lambda: cluster.get_status(job_id)["state"] == "failed" or count_tries() >= try_count, "each tries")

    wait_for_tries(1)
    time.sleep(1)  # Longer than the absence timeout.
    wait_for_tries(count_tries() + 2)
    assert cluster.get_status(job_id)["state"] == "running"
    wait_until(
        lambda: any("does not see it" in note for note in cluster.get_status(job_id)["notes"]), "a note says why"
    )
    unmounted_store.rename(store)
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"read/x": "data\n"}


def test_job_fails_if_the_copy_stays_missing_for_the_absence_timeout(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease=1s", "--missing-input-timeout=20ms"])
    job_id = store_never_output(cluster, tmp_path / "store")
    (copy_path,) = (tmp_path / "store").glob("*/*")
    copy_path.unlink()
    cluster.start_worker("--ephemeral", "--resource", "license=1")
    cluster.run("wait", job_id, exit_code=1)
    assert "input acquire/x has replica_count=0" in str(cluster.get_status(job_id)["errors"])
