"""A `rerun = "never"` task waits 10 minutes for an omitted worker that last ran under release 0.4.0.

The local cluster was stopped with a live job. With --control, this release has run it.
"""

import shutil
import tarfile
from pathlib import Path

from scenario import holds_within, make_task, run_scenario
from stored_results import install_results

ARCHIVE_NAME = "state.tar.xz"
TASKS = [make_task("fetch", "echo 1 > out/x", rerun="never", results=[]), make_task("read", "cp in/*/x out", "fetch/x")]


def start_local_cluster(cluster, worker_count):
    cluster.access_file.unlink(missing_ok=True)
    cluster.run("cluster", "start", "--directory", cluster.directory / "local", "--cpus=1", "--workers", worker_count)


def stop_local_cluster(cluster):
    cluster.run("cluster", "stop", "--directory", cluster.directory / "local")


def write_cluster_directory(cluster, path):
    start_local_cluster(cluster, 2)
    try:
        cluster.submit('[tasks.train]\ncommand = "true"\nresources = { gpu = 1 }\n')
    finally:
        stop_local_cluster(cluster)
    path.mkdir()
    # Each segment is preallocated with 1 MiB.
    with tarfile.open(path / ARCHIVE_NAME, "w:xz") as archive:
        for name in ("scheduler/journal", "scheduler/graphs", "worker-0/identity", "worker-1/identity"):
            archive.add(cluster.directory / "local" / name, Path("local") / name)
    shutil.rmtree(cluster.directory / "local")


def show_bug(cluster):
    shutil.unpack_archive(install_results(cluster, write_cluster_directory) / ARCHIVE_NAME, cluster.directory)
    start_local_cluster(cluster, 1)
    try:
        client = cluster.spawn("client", "run", cluster.write_job(TASKS), "--results", cluster.directory / "output")
        if not holds_within(lambda: client.poll() is not None, 20):
            return f"the job has not finished after 20 s: {cluster.read_log('client')}"
        assert client.returncode == 0, cluster.read_log("client")
    finally:
        stop_local_cluster(cluster)


run_scenario(show_bug)
