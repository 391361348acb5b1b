"""A path on a mount that hangs only on the client's machine blocks no submit for long."""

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


def test_only_a_declared_path_on_a_hung_mount_fails_the_submit(stopped_cluster, mounts, hung_mount):
    cluster = stopped_cluster
    directory, device = hung_mount
    cluster.start_scheduler()
    cluster.start_worker()
    for name in ("reads", "sites", "ref"):
        (directory / name).write_text(f"{name}\n")
    (cluster.directory / "samples.csv").write_text(f"sample,reads\nS1,{directory}/reads\n")
    results = cluster.directory / "results"
    cluster.launchers["run"] = mounts.launcher

    def run_job(table, inputs):
        job = cluster.write_job(f"""
            tables = "samples.csv"
            external = {table}
            [tasks.call]
            for = "sample"
            inputs = {inputs}
            outputs = "x"
            results = "x"
            env.SITES = "{directory}/sites"
            command = "cat $reads $SITES {directory}/ref > out/x"
        """)
        client = cluster.spawn("run", "run", job, "--results", results, "--resume")

        def has_exited():
            # A call whose request the server has read cannot be interrupted.
            if select.select([device], [], [], 0)[0]:
                device.read(REQUEST_BYTES)
            return client.poll() is not None

        wait_until(has_exited, "the client has exited")
        return client.returncode

    assert run_job("{}", "[]") == 0
    assert run_job('{ healthy = "samples.csv", reads = "{reads}" }', '"external/*"') == 2
    assert f"{directory}/reads: its file system has not responded" in cluster.read_log("run")
    assert read_tree(results) == {"call/S1/x": "reads\nsites\nref\n"}
    assert len(cluster.get_json("jobs")) == 1
