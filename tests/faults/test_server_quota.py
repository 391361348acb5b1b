"""A worker's directory is on a file server whose quota statfs does not show. gocryptfs stands in for NFS."""

import os
import subprocess

import pytest
from harness import wait_until
from object_store import SERVER_DIRECTORY

QUOTA_BYTES = 8 << 20
OUTPUT_BYTES = 6 << 20


@pytest.fixture
def worker_directory(mounts, tmp_path):
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("needs /dev/fuse")
    server, mount_point, password = tmp_path / "server", tmp_path / "mount", tmp_path / "password"
    server.mkdir()
    mount_point.mkdir()
    password.write_text("dummy\n")
    launcher = [*map(str, mounts.launcher)]
    gocryptfs = [*launcher, SERVER_DIRECTORY.absolute() / "bin/gocryptfs", "-q", "-passfile", password]
    subprocess.run([*gocryptfs, "-init", "-plaintextnames", "-scryptn", "10", server], check=True)
    mounts.mount_disk(server / "user", QUOTA_BYTES)
    with subprocess.Popen([*gocryptfs, "-fg", "-nosyslog", server, mount_point]) as process:
        try:
            wait_until(lambda: subprocess.run([*launcher, "test", "-d", mount_point / "user"]).returncode == 0)
            yield mount_point / "user/worker"
        finally:
            process.kill()


RELEASED_QUOTA = pytest.mark.xfail(strict=True, reason="a quota that is free again at the exit leaves no trace")


@pytest.mark.parametrize("cleanup", ["true", pytest.param("rm -f scratch", marks=RELEASED_QUOTA)])
def test_output_that_the_quota_has_truncated_is_discarded(worker_directory, stopped_cluster, mounts, cleanup):
    cluster = stopped_cluster
    cluster.start_scheduler()
    cluster.launchers["worker"] = mounts.launcher
    cluster.spawn("worker", "worker", "--name", "worker", "--directory", worker_directory, "--cpus", 1)
    cluster.wait_for_workers(["worker"])
    write = f"head -c {OUTPUT_BYTES} /dev/zero"
    # A later attempt waits until the worker has deleted the files of the first.
    command = f"""
        if [ "$HANDOFF_ATTEMPT" = 1 ]; then {write} > scratch; {write} > out/x || true; {cleanup}
        else until {write} > out/x; do sleep 0.05; done; fi
    """
    job = cluster.write_job([{"external": {}}, {"name": "t", "command": command, "outputs": ["x"], "results": ["x"]}])
    cluster.run("run", job, "--results", cluster.directory / "results")
    assert (cluster.directory / "results/t/x").stat().st_size == OUTPUT_BYTES
