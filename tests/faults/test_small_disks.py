"""A task needs more space than several workers' file systems have."""

from harness import read_tree


def test_refused_allocation_on_two_small_disks_is_an_ordinary_failure_that_a_hint_avoids(cluster, mounts, tmp_path):
    for name in ("small-0", "small-1"):
        mounts.mount_disk(cluster.directory / name, 100 << 20)
        cluster.launchers[name] = mounts.launcher
        cluster.start_worker(name=name)
    command = "fallocate --length 150M scratch; echo a > out/x"
    task = {"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}
    # The file systems are never full, so only the text of stderr would show a lack of space.
    job_id = cluster.submit([task])
    cluster.run("wait", job_id, exit_code=1)
    assert cluster.get_status(job_id)["attempt_count"] == 1
    assert "No space left on device" in cluster.run("logs", job_id, "t").stdout
    cluster.start_worker()
    job_id = cluster.submit([{**task, "disk": "200MB"}])
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert read_tree(tmp_path / "results") == {"t/x": "a\n"}
