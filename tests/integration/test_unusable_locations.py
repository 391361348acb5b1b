"""A write that cannot reach its URL never counts as done: a worker lacks the mount, or a path is no valid key."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, make_wait_command, read_tree, wait_until
from object_store import Bucket
from test_resume_lineage import make_task

UNSHARE = ["unshare", "--map-root-user", "--mount"]
needs_mount_namespace = pytest.mark.skipif(
    subprocess.run([*UNSHARE, "true"]).returncode != 0, reason="needs a mount namespace"
)


def start_worker_without_mount(cluster: Cluster, mount_point: Path) -> None:
    """The worker sees an empty, writable directory at `mount_point`."""
    mount_point.mkdir(exist_ok=True)
    cluster.launchers["unmounted"] = [*UNSHARE, "sh", "-ec", f'mount -t tmpfs none {mount_point}; exec "$@"', "sh"]
    cluster.start_worker(name="unmounted")


def wait_for_note(cluster: Cluster, job_id: int, text: str) -> None:
    wait_until(lambda: any(text in note for note in cluster.get_status(job_id)["notes"]), f"a note has {text}")


@needs_mount_namespace
def test_worker_without_the_mount_exports_nothing(start_cluster: Callable[..., Cluster], results: Path) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "1s"])
    start_worker_without_mount(cluster, results)
    job_id = cluster.submit([make_task("a", "echo a > out/x")], "--results", f"file://{results}")
    wait_for_note(cluster, job_id, f"file://{results}/.handoff/manifest-")
    cluster.start_worker()
    cluster.run("wait", job_id)
    assert read_tree(results) == {"a/x": "a\n"}


@needs_mount_namespace
def test_worker_without_the_mount_stores_nothing(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "1s", "--protect", "machine"])
    store = tmp_path / "store"
    start_worker_without_mount(cluster, store)
    job_id = cluster.submit([{"store": f"file://{store}"}, make_task("a", "echo a > out/x", rerun="never")])
    wait_for_note(cluster, job_id, f"file://{store}/.handoff-store")
    assert cluster.get_status(job_id)["bytes_in_store"] == 0
    cluster.start_worker()
    cluster.wait_for_task(job_id, "a", "finished")
    assert [path.read_text() for path in store.glob("*/*")] == ["a\n"]


@needs_mount_namespace
def test_worker_without_the_mount_leaves_the_prefix_to_another(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "1s", "--protect", "machine"])
    store = tmp_path / "store"
    job_id = cluster.submit([{"store": f"file://{store}"}, make_task("a", "echo a > out/x", rerun="never")])
    cluster.wait_for_task(job_id, "a", "finished")
    cluster.workers["worker-0"].kill()
    start_worker_without_mount(cluster, store)
    cluster.run("cancel", job_id)
    wait_for_note(cluster, job_id, "workers keep trying to delete")
    cluster.start_worker()
    wait_until(lambda: list(store.iterdir()) == [store / ".handoff-store"], "the prefix is deleted")


def test_job_does_not_write_to_a_deleted_location(cluster: Cluster, results: Path, tmp_path: Path) -> None:
    task = make_task("a", make_wait_command(tmp_path / "gate") + "; echo a > out/x")
    job_id = cluster.submit([task], "--results", f"file://{results}")
    shutil.rmtree(results)
    (tmp_path / "gate").touch()
    wait_for_note(cluster, job_id, "cancel the job if the manifest was deleted")
    cluster.run("cancel", job_id)
    assert read_tree(results) == {}
    cluster.run("run", cluster.write_job([task]), "--results", f"file://{results}")


@pytest.mark.parametrize(
    ("name", "cause"), [("$'\\xe9'", "not valid UTF-8"), ("$(printf '%0200d/' 1 2 3 4 5 6)", "longer than 1024 bytes")]
)
def test_path_that_is_no_valid_key_fails_the_job(bucket: Bucket, cluster: Cluster, name: str, cause: str) -> None:
    tasks = [
        make_task("tree", f"mkdir -p out/x/{name}"),
        make_task("count", "ls in/tree/x | wc -l > out/x", ["tree/x"]),
    ]
    message = cluster.run("run", cluster.write_job(tasks), "--results", f"{bucket.url}/out", exit_code=1).stderr
    assert f"the results of task tree cannot be exported: invalid URL {bucket.url}/out/tree/x/" in message
    assert cause in message
    assert bucket.read_tree("out/") == {"count/x": "1\n"}
    assert bucket.list_incomplete_uploads() == []


def test_malformed_endpoint_of_one_worker_only_delays_an_export(
    bucket: Bucket, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "1s"])
    cluster.launchers["worker-0"] = ["env", f"AWS_ENDPOINT_URL_S3=127.0.0.1:{bucket.proxy.port}"]
    cluster.start_worker()
    job_id = cluster.submit([make_task("a", "echo a > out/x")], "--results", bucket.url)
    wait_for_note(cluster, job_id, "is not a URL such as")
    cluster.start_worker()
    cluster.run("wait", job_id)
    assert bucket.get_object("a/x") == b"a\n"
