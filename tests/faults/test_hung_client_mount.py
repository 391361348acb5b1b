"""A path on a mount that hangs only on the client's machine blocks no submit, and never counts as unchanged."""

import os
import select
import struct
import subprocess

import pytest
from harness import read_tree, wait_until

REQUEST_BYTES = 1 << 20


@pytest.fixture
def hung_mount(mounts, tmp_path):
    """Yields a directory and the device of its FUSE server, which answers only FUSE_INIT."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("needs /dev/fuse")
    directory = tmp_path / "data"
    directory.mkdir()
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        command = ["mount", "--internal-only", "--types", "fuse", "--options", options, "hung", directory]
        subprocess.run([*map(str, mounts.launcher), *command], check=True, pass_fds=[device.fileno()])
        _, _, request_id = struct.unpack_from("IIQ", device.read(REQUEST_BYTES))
        # Version 7.22 with max_write=4096.
        device.write(struct.pack("IiQIIIIHHI", 40, 0, request_id, 7, 22, 0, 0, 0, 0, 4096))
        os.set_blocking(device.fileno(), False)
        yield directory, device


def test_path_on_a_hung_mount_blocks_no_run_and_needs_a_choice(stopped_cluster, mounts, hung_mount):
    cluster = stopped_cluster
    directory, device = hung_mount
    cluster.start_scheduler()
    cluster.start_worker()
    for name in ("reads", "sites"):
        (directory / name).write_text(f"{name}\n")
    task = {"name": "call", "outputs": ["x"], "results": ["x"], "env": {"SITES": f"{directory}/sites"}}
    job = cluster.write_job([{**task, "command": f"cat {directory}/reads $SITES > out/x"}])
    results = cluster.directory / "results"
    cluster.launchers["run"] = mounts.launcher

    def run_job():
        client = cluster.spawn("run", "run", job, "--results", results, "--resume")

        def has_exited():
            # A call whose request the server has read cannot be interrupted.
            if select.select([device], [], [], 0)[0]:
                device.read(REQUEST_BYTES)
            return client.poll() is not None

        wait_until(has_exited, "the client has exited")
        return client.returncode

    assert run_job() == 0
    assert read_tree(results) == {"call/x": "reads\nsites\n"}
    assert run_job() == 2
    assert f"{directory}/sites cannot be compared: its file system has not responded" in cluster.read_log("run")


def test_hung_mount_outdates_no_other_path_and_lets_no_result_be_replaced(stopped_cluster, mounts, hung_mount):
    cluster = stopped_cluster
    directory, _ = hung_mount
    cluster.start_scheduler()
    cluster.start_worker()
    results = cluster.directory / "results"
    keys = {"outputs": ["x"], "results": ["x"]}
    archives = {f"ARCHIVE{index}": f"{directory}/reads{index}" for index in range(5)}
    tasks = [{"name": "call", "command": "echo raw > out/x", "env": archives, **keys}]
    # These sort before and after the mount.
    for name in ("a1", "a2", "z1", "z2"):
        (directory.parent / name).write_text("reads\n")
        tasks.append({"name": name, "command": f"cat {directory.parent / name} > out/x", **keys})

    def run_on_hung_mount():
        cluster.launchers["hung"] = mounts.launcher
        client = cluster.spawn("hung", "run", cluster.write_job(tasks), "--results", results, "--resume", *choice)
        wait_until(lambda: client.poll() is not None, "the client has exited")
        return client.returncode

    choice = ["--ignore-env", ",".join(archives)]
    assert run_on_hung_mount() == 0
    assert cluster.run("run", cluster.write_job(tasks), "--results", results, "--resume", "--dry-run").stdout == ""
    (results / "call/x").write_text("curated\n")
    assert run_on_hung_mount() == 2
    assert f"{directory}/reads4 cannot be compared" in cluster.read_log("hung")
    assert (results / "call/x").read_text() == "curated\n"
