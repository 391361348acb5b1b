"""handoff's own files are private to its user, and results follow the umask."""

import os
import stat
import subprocess

import pytest
from harness import make_wait_command, run_handoff, wait_until

COMMAND = "cat in/*/genome > out/file; mkdir out/tree out/tree/sub; cp out/file out/tree/sub; cp /bin/true out/tree"


@pytest.fixture(autouse=True)
def clear_umask():
    previous_umask = os.umask(0)
    yield
    os.umask(previous_umask)


def get_mode(path):
    return stat.S_IMODE(path.lstat().st_mode)


def list_exposed_entries(directory):
    """Returns the entries that grant other users anything. Below a private directory, they cannot reach any."""
    return [path.name for path in directory.iterdir() if get_mode(path) & 0o077]


def open_to_all_users(directory):
    subprocess.run(["chmod", "-R", "go+rX", directory], check=True)


def test_directories_of_a_running_cluster_are_private(cluster, tmp_path):
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'release')}"
    cluster.submit([{"name": "task", "command": command}])
    wait_until((tmp_path / "started").exists)
    for directory in [cluster.state_directory, *(worker.directory for worker in cluster.workers.values())]:
        assert get_mode(directory) == 0o700
        for parent in [directory, *directory.glob("jobs"), *directory.glob("journal"), *directory.glob("graphs")]:
            assert list_exposed_entries(parent) == []


@pytest.mark.parametrize("has_other_files", [False, True])
def test_start_makes_existing_directories_private(start_cluster, has_other_files):
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    worker.kill()
    cluster.kill_scheduler()
    directories = [cluster.state_directory, worker.directory]
    for directory in directories:
        if has_other_files:
            (directory / "notes").touch()
        open_to_all_users(directory)
    cluster.start_scheduler()
    cluster.start_worker(name=worker.name)
    for directory in directories:
        assert get_mode(directory) == (0o755 if has_other_files else 0o700)
        assert list_exposed_entries(directory) == (["notes"] if has_other_files else [])


def test_shared_scratch_directory_keeps_its_mode(cluster):
    directory = cluster.directory / "scratch"
    directory.mkdir()
    directory.chmod(0o1777)
    cluster.start_worker(name="scratch")
    assert get_mode(directory) == 0o1777
    assert list_exposed_entries(directory) == []


def test_local_cluster_is_private(tmp_path):
    directory = tmp_path / "cluster"
    # The second start does not use the directory of worker-1.
    for worker_count in (2, 1):
        run_handoff("cluster", "start", "--directory", directory, "--workers", worker_count)
        run_handoff("cluster", "stop", "--directory", directory)
        assert get_mode(directory) == 0o700
        assert list_exposed_entries(directory) == []
        open_to_all_users(directory)
        (directory / "access").chmod(0o600)


@pytest.mark.parametrize("umask", [0o002, 0o077])
def test_results_follow_the_umask_of_the_collector(cluster, results, umask):
    (cluster.directory / "genome").write_text("ACGT")
    task = {"name": "task", "command": COMMAND, "inputs": ["files/genome"], "outputs": ["file", "tree"]}
    job = cluster.write_job([{"files": {"genome": "genome"}}, {**task, "results": ["file", "tree"]}])
    cluster.run("run", job, "--results", results, umask=umask)
    expected_modes = dict.fromkeys(["..", ".", "tree", "tree/sub", "tree/true"], 0o777 & ~umask)
    expected_modes |= dict.fromkeys(["file", "tree/sub/file"], 0o666 & ~umask)
    assert {name: get_mode(results / "task" / name) for name in expected_modes} == expected_modes


@pytest.mark.parametrize("is_default_store", [False, True])
def test_copies_in_a_file_store_are_private(cluster, results, tmp_path, is_default_store):
    for worker in list(cluster.workers.values())[1:]:
        cluster.run("worker", "drain", worker.name, "--wait")
    store = results / ".handoff/store" if is_default_store else tmp_path / "store"
    job = [
        {} if is_default_store else {"store": f"file://{store}"},
        {"name": "first", "command": "echo private > out/x", "outputs": ["x"], "rerun": "never"},
        {
            "name": "second",
            "command": f"{make_wait_command(tmp_path / 'release')}; echo public > out/x",
            "inputs": ["first/x"],
            "outputs": ["x"],
            "results": ["x"],
        },
    ]
    job_id = cluster.submit(job, "--results", f"file://{results}")
    wait_until(lambda: cluster.get_status(job_id)["bytes_in_store"] > 0)
    [copy] = store.glob("*/*")
    assert [get_mode(path) for path in (store, copy.parent, copy)] == [0o777, 0o700, 0o600]
    (tmp_path / "release").touch()
    cluster.run("wait", job_id)
    assert get_mode(results / "second/x") == 0o666
