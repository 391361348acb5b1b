"""A file system that fills up briefly under a task, and mounts that a task leaves in its sandbox."""

import sys

import pytest
from fault_cluster import MEGABYTE

# Makes these system calls fail with ENOSYS. glibc then emulates statx, without STATX_ATTR_MOUNT_ROOT.
OLD_KERNEL_SCRIPT = """
import errno, os, sys, seccomp
call_filter = seccomp.SyscallFilter(seccomp.ALLOW)
for name in ("statx", "openat2", "close_range", "clone3", "faccessat2"):
    call_filter.add_rule(seccomp.ERRNO(errno.ENOSYS), name)
call_filter.load()
os.execv(sys.argv[1], sys.argv[1:])
"""
OLD_KERNEL_LAUNCHER = [sys.executable, "-c", OLD_KERNEL_SCRIPT]


@pytest.mark.parametrize("exit_code", [120, 0])
def test_failure_uses_no_retry_if_the_worker_has_freed_space_since(cluster, mounts, exit_code):
    disk = mounts.mount_disk(cluster.directory / "full", 30 * MEGABYTE)
    cluster.launchers["full"] = mounts.launcher
    cluster.add_worker("full").directory = disk
    holder = {"name": "holder", "command": f"head -c {10 * MEGABYTE} /dev/zero > out/x", "outputs": ["x"]}
    cluster.wait_for_task(cluster.submit([{**holder, "results": ["x"]}]), "holder", "finished")
    # Like a program that cannot write its error message either, it says nothing about the cause.
    first_attempt = (
        f"! cat /dev/zero > {cluster.directory}/full/filler 2> /dev/null; "
        f"handoff cancel 1 --access {cluster.access_file} &> /dev/null; "
        f"while [ -e {cluster.directory}/full/jobs/1 ]; do sleep 0.001; done; exit {exit_code}"
    )
    command = f'if [ "$HANDOFF_ATTEMPT" = 1 ]; then {first_attempt}; fi; touch out/x'
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "outputs": ["x"], "retries": 0}]))
    assert cluster.get_status(2)["attempt_count"] == 2


@pytest.mark.parametrize("launcher", [[], OLD_KERNEL_LAUNCHER], ids=["current-kernel", "old-kernel"])
@pytest.mark.parametrize("mount_point", ["reference", "out"])
def test_files_behind_a_mount_in_the_sandbox_are_not_deleted(cluster, mounts, tmp_path, mount_point, launcher):
    cluster.launchers["worker"] = [*mounts.launcher, *launcher]
    cluster.add_worker("worker")
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "genome").touch()
    command = f"mkdir -p {mount_point}; mount --bind {tmp_path}/data {mount_point}"
    cluster.run("run", cluster.write_job([{"name": "t", "command": command}]))
    cluster.check_cleanup()
    assert (tmp_path / "data" / "genome").exists()
