"""A task needs more space than several workers' file systems have."""

from harness import read_tree, wait_until


def test_refused_allocation_on_two_small_disks_uses_no_retry(cluster, mounts, tmp_path):
    for name in ("small-0", "small-1"):
        mounts.mount_disk(cluster.directory / name, 100 << 20)
        cluster.launchers[name] = mounts.launcher
        cluster.start_worker(name=name)
    command = "fallocate --length 150M scratch; echo a > out/x"
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}])
    wait_until(lambda: cluster.get_status(job_id)["attempt_count"] >= 2)
    cluster.start_worker()
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert read_tree(tmp_path / "results") == {"t/x": "a\n"}
