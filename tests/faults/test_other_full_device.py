"""A command reports "No space left on device" about a device that is not the worker's."""


def test_message_excuses_only_one_failure(cluster, mounts, tmp_path):
    mounts.mount_disk(cluster.directory / "disk", 400 << 20)
    cluster.launchers["disk"] = mounts.launcher
    cluster.start_worker(name="disk")
    job = cluster.write_job([{"name": "write", "command": "echo 1 > /dev/full", "retries": 0}])
    cluster.run("run", job, "--results", tmp_path / "results", exit_code=1)
    assert cluster.get_json("logs", 1, "write")["last_report"]["exit"]["outcome"] == "failed"
    assert cluster.get_status(1)["attempt_count"] == 2
