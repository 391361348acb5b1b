"""`cluster start` and `cluster stop` after a change of the worker count or of the access file."""

import json
import shutil
from contextlib import ExitStack

import pytest
from harness import read_tree, run_handoff
from test_local_cluster import ENVIRONMENT


def run_cluster_command(*arguments, **options):
    return run_handoff("cluster", *arguments, env=ENVIRONMENT, **options)


@pytest.fixture
def start_local_cluster(tmp_path):
    """Returns a function that starts a cluster. The teardown stops it with a copy of its access file."""
    with ExitStack() as teardown:

        def start(directory, *arguments):
            run_cluster_command("start", "--directory", directory, *arguments)
            copy = shutil.copy(directory / "access", tmp_path / f"{directory.name}-copy")
            teardown.callback(run_cluster_command, "stop", "--access", copy, exit_code=None)

        yield start


@pytest.mark.parametrize("link_name", ["trial/access", "link"])
def test_start_leaves_the_linked_access_file_of_another_cluster(start_local_cluster, tmp_path, link_name):
    original = tmp_path / "original/access"
    start_local_cluster(original.parent, "--workers", 1)
    run_cluster_command("stop", "--access", original)
    text = original.read_text()
    (tmp_path / "trial").mkdir()
    (tmp_path / link_name).symlink_to(original)
    if link_name == "link":
        shutil.copy(original, tmp_path / "trial/access")
    start_local_cluster(tmp_path / "trial", "--workers", 1, "--schedulers", 3, "--access", tmp_path / link_name)
    assert original.read_text() == text
    assert "schedulers" in (tmp_path / "trial/access").read_text()


@pytest.mark.parametrize(
    "option, name", [("--directory", "cluster"), ("--access", "cluster/access"), ("--access", "link")]
)
def test_cluster_restarts_after_its_access_file_got_a_new_secret(start_local_cluster, tmp_path, option, name):
    directory = tmp_path / "cluster"
    start_local_cluster(directory, "--workers", 1)
    address = json.loads(run_handoff("schedulers", "--json", "--access", directory / "access").stdout)[0]["address"]
    run_handoff("access", "create", "--scheduler", address, "--output", tmp_path / "new-access")
    (tmp_path / "new-access").rename(directory / "access")
    (tmp_path / "link").symlink_to(directory / "access")
    (tmp_path / "backup").mkdir()
    for file_name in ("access", "stop-socket"):
        shutil.copy(directory / file_name, tmp_path / "backup")
    assert "no cluster" in run_cluster_command("stop", "--directory", tmp_path / "backup", exit_code=1).stderr
    run_cluster_command("start", "--directory", directory, "--workers", 1, exit_code=1)
    run_cluster_command("stop", option, tmp_path / name)
    start_local_cluster(directory, "--workers", 1)


@pytest.mark.parametrize("is_removed", [False, True])
def test_never_task_does_not_wait_for_an_omitted_worker(start_local_cluster, tmp_path, results, is_removed):
    (tmp_path / "link").symlink_to(tmp_path)
    directory = tmp_path / "link/cluster"
    start_local_cluster(directory, "--workers", 4)
    run_cluster_command("stop", "--directory", directory)
    if is_removed:
        shutil.rmtree(directory / "worker-1")
    start_local_cluster(directory, "--workers", 1)
    tasks = [
        {"name": "produce", "command": "echo text > out/x", "outputs": ["x"], "rerun": "never"},
        {"name": "copy", "command": "cp in/produce/x out", "inputs": ["produce/x"], "outputs": ["x"], "results": ["x"]},
    ]
    job = tmp_path / "job.jsonl"
    job.write_text("\n".join(map(json.dumps, tasks)))
    run_handoff("run", job, "--results", results, "--access", directory / "access")
    assert read_tree(results) == {"copy/x": "text\n"}


def test_omitted_worker_stays_known(start_local_cluster, tmp_path):
    """The scheduler must still expect it: a worker of that name may have the only copy of an output."""
    directory = tmp_path / "cluster"
    start_local_cluster(directory, "--workers", 2)
    run_cluster_command("stop", "--directory", directory)
    start_local_cluster(directory, "--workers", 1)
    result = run_handoff("worker", "drain", "worker-1", "--access", directory / "access", exit_code=None)
    # `cluster stop` kills a worker that exits too slowly.
    assert result.returncode == 0 or "worker-1 is lost" in result.stderr, result.stderr
