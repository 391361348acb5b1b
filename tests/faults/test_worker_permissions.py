"""A process that the worker may not kill, or a file that it may not delete, blocks neither a job nor the worker."""

import fcntl
import os
import signal
import struct

import pytest
from fault_cluster import MEGABYTE
from harness import wait_until


def list_disk_limits(cluster):
    return [row["disk_limit_bytes"] for row in cluster.get_json("workers") if row["state"] == "active"]


def set_immutable(file, is_immutable):
    set_flags_request, immutable_flag = 0x40086602, 0x10  # FS_IOC_SETFLAGS and FS_IMMUTABLE_FL.
    fcntl.ioctl(file, set_flags_request, struct.pack("l", immutable_flag * is_immutable))


@pytest.mark.parametrize("is_first_process", [True, False])
def test_process_of_another_user_fails_its_task_without_a_retry(
    cluster, require_namespaces, tmp_path, is_first_process
):
    cluster.launchers["worker"] = ["setpriv", "--bounding-set=-kill"]
    cluster.add_worker("worker")
    # The process reports its id once it has changed its user.
    id_path = tmp_path / "id"
    start = f"setpriv --reuid=65534 sh -c 'echo $$; exec sleep 120' > {id_path}"
    if is_first_process:
        task = {"command": f"exec {start}", "timeout": "5s"}
    else:
        task = {"command": f"{start} & until [ -s {id_path} ]; do sleep 0.02; done", "background": "kill"}
    job_id = cluster.submit([{"name": "t", "retries": 2, **task}])
    process_id = int(wait_until(lambda: id_path.exists() and id_path.read_text()))
    try:
        cluster.run("wait", job_id, exit_code=1)
        assert f"not permitted to kill process {process_id} (sleep 120)" in cluster.get_status(job_id)["errors"][0]
        assert cluster.get_status(job_id)["attempt_count"] == 1
        cluster.run("run", cluster.write_job([{"name": "next", "command": "sleep 0.1 &"}]))
    finally:
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not os.path.exists(f"/proc/{process_id}"), "the worker has reaped the process")


@pytest.mark.parametrize("restarts_worker", [False, True])
def test_undeletable_sandbox_is_moved_and_deleted_later(cluster, mounts, gate, restarts_worker):
    disk = mounts.mount_disk(cluster.directory / "worker", 200 * MEGABYTE)
    cluster.launchers["worker"] = mounts.launcher
    cluster.add_worker("worker", disk_limit=20 * MEGABYTE).directory = disk
    command = f"head -c {5 * MEGABYTE} /dev/zero > scratch; touch {gate}"
    cluster.submit([{"name": "first", "command": f"{command}; sleep 600"}])
    wait_until(gate.exists)
    [scratch_path] = disk.glob("jobs/1/*/work/scratch")
    with scratch_path.open() as file:
        set_immutable(file, True)
        if restarts_worker:
            cluster.kill_worker("worker")
            cluster.run("cancel", 1)
            cluster.add_worker("worker", disk_limit=20 * MEGABYTE).directory = disk
        else:
            cluster.run("cancel", 1)
            cluster.kill_scheduler()
            cluster.start_scheduler()
        cluster.run("run", cluster.write_job([{"name": "second", "command": "true"}]))
        wait_until(lambda: list_disk_limits(cluster) == [15 * MEGABYTE])
        set_immutable(file, False)
    wait_until(lambda: list_disk_limits(cluster) == [20 * MEGABYTE])
    assert not (disk / "undeletable-sandboxes").exists()
