"""A worker's data stays private after a scratch cleaner has removed its directories."""

import os
import stat

import pytest
from harness import make_wait_command, wait_until


@pytest.fixture(autouse=True)
def clear_umask():
    previous_umask = os.umask(0)
    yield
    os.umask(previous_umask)


@pytest.mark.parametrize("first_write", ["sandbox", "download"])
def test_recreated_directories_are_private(start_cluster, tmp_path, first_write):
    cluster = start_cluster(worker_count=1)
    directory = cluster.workers["worker-0"].directory
    (directory / "jobs").rmdir()
    (cluster.directory / "genome").write_text("ACGT")
    task = {"name": "task", "command": f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'release')}"}
    files = [{"files": {"genome": "genome"}}] if first_write == "download" else []
    job_id = cluster.submit([*files, {**task, "inputs": ["files/genome"] * len(files)}])
    wait_until((tmp_path / "started").exists)
    for path in (directory / "jobs", directory / "jobs" / str(job_id)):
        assert stat.S_IMODE(path.stat().st_mode) == 0o700, path
