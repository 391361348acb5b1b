"""The worker changes no file that it has not created."""

import pytest
from harness import TIMEOUT_SECONDS


def test_reuse_of_a_sandbox_leaves_a_mounted_file_intact(cluster, mounts, tmp_path):
    cluster.launchers["worker"] = mounts.launcher
    cluster.add_worker("worker", disk_limit=4 << 30)
    (tmp_path / "genome").write_text("ACGT")
    (tmp_path / "genome").chmod(0o644)
    producer = {"name": "a", "command": "echo a > out/x", "outputs": ["x"]}
    task = {"name": "t", "command": f"mount --bind {tmp_path}/genome in/a/x", "inputs": ["a/x"]}
    cluster.run("run", cluster.write_job([producer, task]))
    cluster.check_cleanup()
    assert ((tmp_path / "genome").read_text(), (tmp_path / "genome").stat().st_mode & 0o777) == ("ACGT", 0o644)


@pytest.mark.parametrize("name", ["bin/handoff", "bin/other", "probe", "put.socket"])
def test_directory_with_a_reserved_name_is_refused(cluster, name):
    path = cluster.directory / "scratch" / name
    path.parent.mkdir(parents=True)
    path.write_text("ACGT")
    modes = [entry.stat().st_mode for entry in (path, path.parent)]
    worker = cluster.spawn("scratch", "worker", "--directory", cluster.directory / "scratch", "--listen", "127.0.0.1:0")
    assert worker.wait(TIMEOUT_SECONDS) == 1
    assert "is not from a worker" in cluster.read_log("scratch")
    assert (path.read_text(), [entry.stat().st_mode for entry in (path, path.parent)]) == ("ACGT", modes)
